# A returning zone's dead subscribers stall the views of those that stayed

**Who found it.** A model running one firm at three times Lumen on real machines.

**How it showed.** When a zone came back after 35 s, subscribers that had never lost their gateway fell 4.8 s behind. The target is 2 s.

**Cause.** The zone's gateways still held the subscriptions of clients that had left during the cut, and resumed them at the views' owners. Those recalled 35 s of every view's history from the store.
History for a mirror that has been away comes at a pace, but a recall came as fast as the mirror took it, and filled the shard leader's loop.

**Fix.** A recall of more than 100 steps shares the pace of long replays. [The run's page](../one-firm-again.md#the-zones-return) has the counts, and the options that were left.

**Test.** `SubscriptionTest#historyForASubscriberThatWasLongAwayComesOnePieceAtATime`. Without the fix four pieces go at once.

No zone has returned on real machines since, so the gain is not measured.

**Cost.** A subscriber that resumes from more than a few seconds back gets its history more slowly: one piece for every two round trips to the store, where it had up to eight.
