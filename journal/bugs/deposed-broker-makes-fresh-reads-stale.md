# A deposed broker made fresh reads stale

**Found by** a model trying the suspected bugs.

**How it showed.** A leader lost only its link to Kafka's controller. For all of 30 s, fresh reads lacked a record that its successor had acknowledged.

**Cause.** An end was taken from whichever broker the client held to be the leader.

**Fix.** An end counts only if every live replica's broker answers, and none knows a later epoch. See [the entry on evidence](../kafka-evidence.md).

**Test.** `wrong/deposed-broker-makes-fresh-reads-stale.py`.

**Cost.** A silent follower now holds up frontiers too, until Kafka has fenced it.
