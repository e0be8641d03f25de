# An unknown site gave an empty report

**Found by** a tester, which is a model: `site=Ames` for the site `ames` gave no rows in `holdings`, `holding_totals` and `daily_position`.

**Cause.** The argument was only a filter.

**Fix.** It must name a registered site, of the given warehouse or else of any present or former member. Case is not ignored, since `Ames` and `ames` can both exist; the rejection says so.

**Test.** `ReportsTest.unknownSiteIsRejected`.
