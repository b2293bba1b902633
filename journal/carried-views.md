# A costly view falls behind alone

## The problem

A group's views share one dataflow and one version. Renaming a seller whom 900,000 listings join put a five-row view of another table 4 to 6 s behind on
6 cores, and 38 s on 3. Eviction came after a second of one operator's time in one slice, which eight slices of 0.7 s each never reach. It did not
look at output at all, though the stores spent 13 to 19 CPU seconds on that step and the workers 5 to 7. And it could not come sooner, since an evicted view stood still for a whole fill.

## Options

| design | verdict |
| --- | --- |
| Two versions in one lease, and an operator that pauses in mid-step | Not built. Operators pass chunks as nested calls, so a pause needs a thread or a continuation. Worse, a paused join probes indexes that it shares with joins which have moved on. Every index would need versions, or every join a correction for the changes that it has yet to see. That taxes all steps for a rare one. |
| Sort views at compile time into those that can fan out and those that can't | Not built. Nearly every join of Lumen can, and two such views would still stall each other. |
| Fork the state when a step turns out to be long | The state is half updated by then, and a fork takes 0.2 s. |
| Small groups | [Measured before](group-size.md): a fifth more CPU at 60 views a group. |
| **The standby carries the view** | Built. |

The second copy of the state that the first design needs already exists: the standby has it, a quarter of a second behind, at a clean boundary. Leases were
already over sets of views, and a standby already hurries for views that have lost their holder. So the holder evicts after 0.1 s, or 6 MB of unexplained output, and the
standby doesn't evict while there is a holder. The stores did not change. In the publisher one line did: a run that holds some of the leases may leap over its own views' version.

What it costs: until the view's own group publishes, its neighbours' standby is behind by the costly step, and the view has no standby. If the holder is lost then, the
controller tells the standby to drop the view. With no standby, the limits are the old ones.

The new group's fill waits 3 s, so as not to take the cores from the costly step. At first the decision waited too. `SlowViewsTest` showed what that costs: if every worker restarts meanwhile,
nobody remembers the eviction. Now the group is logged at once, and only its orders are held back.

Output is weighed in range 0 and not in the slices. A slice would have to guess the whole from its part, which is 16 times too much for one hot key.

## What it gained

On 6 quiet cores at `2d76a6f0`, one run each, with exact answers. The figures before are from a shared machine.

| worst freshness | neighbours before | after | another source's view | the view itself, before | after |
| --- | --- | --- | --- | --- | --- |
| The rename that sets the view apart | 4 to 6.5 s | 0.47 s | 0.42 s | 4.6 to 8.5 s | 7.3 s |
| A second rename | the same | 0.27 s | 0.26 s | the same | 5.0 s |
| A `jsonb_agg` of 100,000, first 20 s | 7 to 14 s | 0.75 s | 0.72 s | 10 to 15 s | 10.5 s |

The neighbours now wait about as long as a view of another source does, which shares only the cores, the stores and the gateways. So what is left of their delay is not the group's. The aim of 0.3 s was missed in two of the three.
The renamed view gained nothing: its stores still take 14 to 16 CPU seconds and its gateways 7, of the 60 that six cores have in ten seconds. [The list](cliffs.md#long-lists) had another cause.

## Where the renamed view's time goes

CPU was sampled for each thread every 0.3 s, on 6 quiet cores. In a second rename the holder has computed its step after 0.6 s. For the next four seconds the stores take two cores and a half and the gateway over one,
beside a core and a half for the sources and the compilers. So it is short of processors, and two of its costs were waste.

| waste | cure | CPU seconds in the 10 s, one run each on a busy machine |
| --- | --- | --- |
| A draft doubles the view's memory, so each voter spilled the old contents, which it was about to drop. | It uses a quarter of its slack first. A view of over 62% of the budget still spills. | Stores: 12.1 to 6.8 |
| Half of a difference's rows are negative, which a mirror took for waste. It merged all its runs whenever it had a new one. | A difference is merged only by size. | Gateways: 7.3 to 5.9 |

A staged step's pieces now also wait while its drafts spill, as a fork's did. Otherwise the voter runs out of room, and stops applying any view's steps.

What remains is about 1 µs a change on each of three voters, and the mirror's sort. Applying a step in place would save the copy of every page, but readers would then need the old version as the new one less the difference.

## What it costs Chorus

Do groups by tables, fused joins and the rest make Chorus dearer than in `1f468dc9`? Only a whole quiet machine can say, and that run has not been made.
At a scale of 0.03 it ran with no wrong answer in 120 views, 83 reads and 236 subscribers' sums.

## Groups by tables

Views are linked by common tables, and each linked set of over 200,000 rows gets a group. The rest share one, since their fill is short. The size also has to be a 32nd of the sources' rows, so
1,900 tables can't make 1,900 groups. A cap by rank (the eight biggest) was dropped on paper: splitting the rest would find eight more, and merging would undo it.
Lumen's six groups are each one linked set, and stay as they are. Chorus gets one more, since its views of plays and of ratings share nothing.

## Who may slow writers

The owner's right to write the table is the agreement. An option on the view would have needed a rule for who may set it, which is that same right, and
every existing script of an administrator would have lost its back pressure. A definition records that it was written under the rule, so earlier ones keep their effect through the renewal after an upgrade.

Work is the clock's if operators that read it give eight times more extra rows than the tables do. Time can't be booked to the clock directly, since an exchange cuts the chain of calls.
