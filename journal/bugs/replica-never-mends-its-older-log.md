# A replica never mended the log that it had replayed

**How it showed.** After damage on one replica and then an empty disk on the other, the kept log was gone.

**Cause.** Damage before the checkpoint was only answered as not kept.

**Fix.** A replica reads its log through after a start. If that or any read finds damage, it takes another replica's log.

**Test.** `BigReadsTest.aReplicaMendsItsOlderLog`.

**Cost.** That replica serves nothing while it fetches.
