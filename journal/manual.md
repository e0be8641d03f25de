# A guide beside the reference

**Problem.** The manual had grown to 83,000 words on 57 pages, each a compressed specification. Its examples used placeholders, so few could be run
as they stood, and a newcomer had no path through them.

| Option | Why not, or why |
|---|---|
| Rewrite every page in full sentences | It would multiply the length, and risk the loss of a fact on each page. |
| Add a guide, and leave the reference unchanged | Procedures would stand twice, and drift apart. |
| **Add a guide, and move the procedures into it** | Chosen. The guide has about 10,000 words on 14 pages. The reference keeps formats, options and figures, and links to the guide for examples. |

The guide has two rehearsals: a test cluster for members and integrators, and four members without shared keys for operators. Each page needs only the first page of
its rehearsal. Every `sh` block was extracted and run in order, and the `text` blocks are the outputs. Commands that cannot be rehearsed on one machine
without privileges, those for systemd and Kubernetes, stayed in the reference.

Running the blocks found three wrong guesses in the draft, which was written from the reference alone:

- A split's serials cannot be small numbers, so the guide lets the contract pick them.
- `genesis state` fails before `genesis create` or `genesis sign`.
- The console's purchase form does not fill in the buyer's account.

**Terms.** "Holder" meant the member with a title, the transaction that took a reference, and a node with vote markers. The last two are now the *settling transaction* and the *marker node*.
A "witness" of old blocks is an *attester*. Identifiers in the code still use `holder` in all three senses. Words that commands or fields fix, such as `site` and `bundle`, could not be
renamed, so the glossary gives them qualifiers.

`DocumentationLinksTest` checks links and anchors. No test runs the guide's commands.
