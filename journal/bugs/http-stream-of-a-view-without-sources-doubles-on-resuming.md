# An HTTP stream of a view without sources doubled on resuming

Script: `wrong/http-stream-of-a-view-without-sources-doubles-on-resuming`. Found by a tester who had not written the code, with no fault.

**How it showed.** A subscriber to a view of `VALUES` resumed with its last event's id, and got all the rows again.

**Cause.** The id is the frontier, which for such a view is empty, and an empty id stands for none.

**Fix.** That frontier's id is `-`, which `Last-Event-ID` and `freshet.after` take.

**Rejected.** Resuming after a blank id: the browser example sends one in its first request, and an `EventSource` sends none at all.

**Test.** `HttpTest.aViewOfConstantsIsResumedWithoutItsRows`, seen failing without the fix. The script passes.

**Cost.** For such a view the id differs from the data's `frontier`. A client that resumes with that empty text still starts over.
