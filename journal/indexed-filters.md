# Finding a changed row's subscribers

## The problem

Subscribers were found by one hash lookup of their equalities, and every other filter was tried on every changed row. With 2,000 boxes and 5,000 changed rows a second, that is 20 million
tests a second on the mirror's one loop. Every view on the gateway fell over 11 s behind, on 3.1 cores.

The least that it could cost: 10,000 rows a second (old and new), one search of about 0.5 µs each, and one test of each row that is found. That is under 0.01 core.

## The index

| Option | Why or why not |
| --- | --- |
| Boxes over 8-byte prefixes of sort keys | The fastest comparison, but `dispatcher-001` and `dispatcher-002` have one prefix, and so do most codes. Not built. |
| Ranks in a sorted array of all endpoints | Exact and cheap to search, but one new subscriber renumbers all. Not built. |
| A library's R-tree | Those on Maven Central take doubles. Text, `numeric` and `bigint` don't fit. |
| **A k-d tree over whole sort keys, in tiers** | Chosen. One structure serves ranges, lists, `OR`, prefixes and boxes. A new filter sorts only the small tiers. |

Sort keys and the stretches of a comparison were already there for reads by index, so `Region` only combines them. Only conjuncts that can't fail are used, as in a read, so the index hides no error.

A point in a `box` is two ranges, over axes for the point's x and y (`BoxTests`). Circles and polygons are not indexed: their tests can overflow on a far row, and the index would hide that error. The box's test was not simply
declared unable to fail, since workers and replicas go by the same list, and a view's errors must not change with the build.

At `15ef77d9`, on 6 cores, the 2,000 boxes were at worst 60 ms behind, and 70 while they joined. The gateways took 0.41 cores, as they do for 2,000 equalities. That is one run.

## The budget

The first idea was to take an overspending subscriber out of its audience, and let it resume from history now and then. That needs no new machinery, but it diverges. Each catch-up costs its own gap, so with 2,000 of
them on a quarter of a core a round takes eight times the last, until the history runs out. One shared round that first adds up the steps is bounded by twice the view's size, however late it is. That is `SlowLane`.

A filter that calls a function soon uses up the loop's effort for a step, and is then tested later, by itself. At first that work was not charged, so such filters escaped the budget. A test of the notices through SQL found it.

Only rejected rows are charged. Charging all tests would have slowed the subscribers of a hot key, whose work is what they asked for.

## First updates

Once steps were cheap, joining was not: each box scanned the view for its first rows. At 3,000 such filters over 500,000 rows that is 1.5 billion rows for each gateway that has the view. Lists and ranges now use an index where a read would,
and the rest share one scan with whoever else has come since the last began.

## Following through owners

A gateway with over 100 subscribers of a view used to follow it at the shard's leader, since one stream for each subscriber would have overloaded the owners. Sharing a stream from the start needs a snapshot for the newcomer at exactly the stream's moment. It was
simpler to let each begin alone, and to merge two streams of one filter when they stand at the same moment, which their first common change brings about. No message changed, so it works with owners of 0.4.1. `ForwardingTest` counts the bytes:
with eight gateways the shard sends within a tenth of what it sends to two, and 404 subscribers of four filters take within a quarter of what four take.
