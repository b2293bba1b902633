# START refuses the last release's records once the progress is lost

Open. A model testing the clients and connectors found it. `testing/bugs/promise/start-refuses-the-last-releases-records-once-the-progress-is-lost.py`.

**How it shows.** A Kafka sink that 0.4.0 began is stopped, and its progress topic is deleted. `START` gives `55000`. A running sink gets over the same loss. Nothing is lost.

**Cause.** Records of 0.4.0 have no seal, so only the progress vouches for them. It is a known cost of [the seals](sink-takes-a-copied-header-for-its-own.md).

**Why it stays.** While a sink is stopped, its topic may be made again and filled by an application that passes old headers on. With no progress, that topic looks just like this one, and a sink that took it would delete every key.
A sealed record beside the others would show that it is the same topic, but not that the unsealed ones came before the stop. Both were weighed on paper only.

**Test.** The script.
