# A view never leaves workers whose disks are full

Open. Script: `hang/view-never-leaves-workers-whose-disks-are-full.py`. **Found by** a model testing the core.

**How it showed.** With two of three workers' disks full, each began a new view about 70 times in 45 s. The third never did, and `waiting_for` said only that it was filling.

**Cause.** A range that fails for its disk reports only `FAILED` and a sentence, so the controller seats the next run as it seated the last.

**Not yet tried.** A field in the range's report that puts the worker on probation. That alone is not enough: `SickWorkers` shuns nobody unless each copy has a healthy worker, which is right for a slow one but not for one that can't work.
