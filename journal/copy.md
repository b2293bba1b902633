# A faster COPY

The target is 500,000 rows a second, and loads ran at 240,000 to 530,000. A load has two phases that can't overlap, because
the transaction takes effect only at its commit: the primary builds a workspace, and then logs it in pieces, which every
voter and replica stages in a map of its own.

A profile of the primary had 38% of its time in `Page.find`. All figures are for 2 million rows on a virtual machine with 8 cores, which
also ran the other four nodes, and are the third and fourth loads of a cluster.

| change | load | commit | rows a second |
| --- | --- | --- | --- |
| prefetch 32 keys at a time, and give each size of page its own order of slots | 2.6 to 2.7 s | 3.5 to 3.9 s | 306,000 to 320,000 |
| also size the staged map from the first piece, and send 24 pieces ahead instead of 6 while nobody else commits | 2.5 s | 2.3 to 2.8 s | 382,000 to 413,000 |

The first change was the wrong guess. On another, busy machine it took `find` to 23% and left the rate where it was, at
about 350,000: the misses only moved into the prefetch. The commit was the longer phase, and there the cost was growing and
splitting pages, five times over. Pieces come in the order of their keys' hashes, so how far the first one gets tells how
many follow, with no change of format.

Not tried: letting the primary keep its workspace instead of staging its own pieces again.
