# A Kafka sink sent rows in plain text by default

**Found by** a model reading the manual against its promises.

**How it showed.** The guide's own example had no login, so its rows crossed the network unencrypted, though all else beyond loopback is encrypted.

**Cause.** TLS was the default only with a `user` or an `sslrootcert`.

**Fix.** It is also the default if any broker is not on loopback. A listener speaks TLS or doesn't, so libpq's `prefer` would gain nothing. The mode is stored with a new sink, and one that exists goes on as it was.

**Test.** `KafkaSinkTest.encryptsWhatLeavesTheMachineUnlessItIsToldNotTo`. It was not run against the old code.

**Cost.** A statement for distant brokers without TLS needs `sslmode 'disable'`, and its error says so.

The same reading noted that a consumer with Kafka's default isolation sees aborted records, and that any consumer sees a first load in pieces. No producer can prevent the first: without transactions,
a change could not be sent exactly once. One transaction for a whole load would pass the brokers' limit of 15 minutes for a big view, and the progress says `"complete": false` meanwhile. A repair is one transaction.
