# An empty Last-Event-ID hid freshet.after

Script: `wrong/empty-last-event-id-hides-freshet-after`. Found by a model testing clients. 0.4.0 has it too.

**How it showed.** A client that resumed by the parameter, and sent the header with no value, got every row again as a change.

**Cause.** The header outranked the parameter even when it was empty.

**Fix.** An empty header counts as none.

**Test.** `HttpTest.aViewOfConstantsIsResumedWithoutItsRows`.
