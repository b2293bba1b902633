# A server's new address dropped the slot that was in use

**How it showed.** A tester who had not written the code suspected it, and had not confirmed it. The developer then did, with a test that names one server directly and then through a relay.

**Cause.** `ALTER SOURCE ... SET` told servers apart by host and port. The old address counted as a server that was left out, so the source's sessions there were ended and its slot was dropped.

**Fix.** An address is not cleaned up if the server behind it was started in the same microsecond as one that is still listed.

**Test.** `PostgresSourcesTest.aServerThatOnlyGetsAnotherAddressKeepsItsSlot`. Without the fix it failed, as its session had been ended. No script ran it on a cluster.

**Cost.** One more connection to each server when an address is left out, and one more wait for each that doesn't answer.

**Later.** If the new address fell silent just after the statement had checked it, the slot was still dropped. The check now notes when each server was started. `aNewAddressThatFallsSilentOnceItIsCheckedCostsNoSlot` has it.
