# The console's CSV had no byte order mark

Found by a developer (a model). Excel needs the mark to read text such as `Qualité` as UTF-8. No spreadsheet was run.

**Fix.** The file starts with the mark, like that of `wuhollow export`.

**Cost.** A program that reads the file must skip the mark.

**Test.** "the export of an empty list has a byte order mark and a header" in `console-answers.test.ts`.
