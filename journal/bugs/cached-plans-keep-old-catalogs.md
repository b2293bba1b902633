# Cached plans kept old catalogs

**How it showed.** While views were made, read and dropped, a gateway's heap stood at 550 to 690 of 790 MB. A tester who had not written the code found it. The gateway did not end, since plans are held softly.

**Cause.** A plan keeps the catalog that it was made with, and a stale one went only when its text came again.

**Fix.** Each loop keeps the plans of the last four catalogs that it planned with.

**Rejected.** Keeping only those of the cluster's catalog would plan every insert of a migration again.

**Test.** `KeptPlansTest`, seen failing when no plan is let go. **Cost.** None.
