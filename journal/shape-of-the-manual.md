# The shape of the manual

## The problem

A model that played a buyer, and another that reviewed the design, both gave up on parts of the manual of 0.4.1. Known issues were 65% of its README. The guides read as lists of edge cases,
since each fixed bug had added its sentence to the nearest paragraph. The changelog had 12,600 words. There was no comparison with other systems, and no recipe for the views that everybody writes first.
Over half the rows of the figures were of earlier releases, and only a commit's hash said so.

## What was chosen

| Part | Options | Choice, and why |
| --- | --- | --- |
| Edge cases | Delete them; fold them at the end of each guide; give them reference pages | Reference pages. Most are guarantees that a test or the checker holds the product to, so none could go. At the end of a guide they would grow again. |
| Upgrade steps | Keep them by release in the changelog; put them in the page on upgrading | A reference page, ordered by the release that you come from. There are about 200, which would have buried the procedure. The changelog keeps the few that most clusters need. |
| Older figures | Delete them; measure them again; label them | Those that a buyer needs are under a heading that says their age, and [the rest are here](figures-of-0.4.0.md). Measuring them all again takes hours of a quiet machine. |
| The cookbook's test | Keep copies of the examples in a test; run the page | Run the page, through `psql`, and compare the tables that it prints. A copy would drift. |
| Results that come with time | Sleep; repeat the read | A block that begins "A few seconds later" is repeated until it matches. A sleep would fail on a busy machine, or waste time on a calm one. |

The README's rows for other systems come only from their own pages. We ran none but Flink, so their figures and ours are in separate paragraphs.

## What it showed

- The cookbook's results were worked out before it first ran. All its rows were right. The one difference was a live query's frontier, which has an entry `freshet.viewpoint`.
  The manual had not said that a live query gets one.
- Thirteen promises cited the changelog, and several had no other source. Shortening it would have dropped them from the manual with no sign. They were found by the links in the list of promises.
- A comparison of each old sentence with the new pages, by shared words, left about 130 to read. Three facts had been lost, and were put back.
- Following the guides on one cluster, with PostgreSQL and its standby, MySQL and Kafka, showed no bug of the product. The faults were the pages' own: two commands lacked `--dir`, the PostgreSQL guide
  never set `wal_level`, an example with `$1` could not be pasted, and the page of errors gave `40003` only two of its four causes.
