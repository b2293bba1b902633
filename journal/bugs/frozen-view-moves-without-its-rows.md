# A view that awaited a copy stopped answering when it moved to another shard

**Found by** a model testing the operator's tools.

**How it showed.** While PostgreSQL's table was being copied afresh, its view answered from its last frontier. After `apply --shards` and a drain, reads waited until the copy had ended, and a subscriber then got `72000`.

**Cause.** A view's new home is filled by its run, and no run steps a frozen view. The move neither waited for it nor copied its rows.

**Fix.** Shards hand over only while no view that moves is frozen. At first any frozen view held them up. Copying the rows, as for a view that was stopped at a limit, was not tried: a store takes no rows for a frozen view.

**Test.** Only `promise/view-that-awaits-a-copy-is-unreadable-once-it-moves.py`, which failed before.

**Cost.** Adding or draining a shard waits for such a copy.
