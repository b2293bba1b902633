# A restarted gateway holds a read under a commit that the view has

Script: `promise/restarted-gateway-holds-a-read-of-a-commit-that-its-view-has`. Found by a model testing the fixes. It was never in a release.

**How it showed.** A source was down, and a gateway had restarted. A read there under a labelled `freshet.last_commit` waited for the source, though the view held that commit and the other gateway answered.

**Cause, by reading.** A gateway hears of a source's [lives](min-frontier-takes-other-commits-for-erased-ones.md) only from its primary, and saves none.

**Fix.** None yet.
