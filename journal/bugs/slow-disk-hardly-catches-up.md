# A voter with a slow disk hardly caught up

Found by CI: `BigCatchUpTest` passed its limit of 20 simulated seconds by 50 ms.

**Cause.** A voter that fetched the log waited for a sync after each page, and a page ends with a file of the log. With small files and syncs of up to 400 ms, 16 of those seconds went by so.
Nothing on that path had changed. The delays are drawn at random, so I take it that other messages had shifted the draws. I did not look for the commit.

**Fix.** It waits once for each 2 MB. A trial with a wait for every fourth page took two seeds from 20.2 and 15.0 s to 15.7 and 10.6 s. Two others took under 4 s either way.

**Test.** The same, unchanged. **Cost.** Up to 2 MB more in memory.
