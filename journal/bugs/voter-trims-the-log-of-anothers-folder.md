# A voter trims the log of another's folder

A model checking the promises found it.

**How it shows.** A voter that is started on another source's folder stops, as it should, but that folder's last log file has changed.

**Cause.** `RaftLog` opens its files before it reads whose they are, and opening cuts what follows the last whole entry. By reading, the folder's own voter would cut the same bytes, so nothing is lost.

**Fix.** `SegmentLog.peek` reads a record of a log without opening it, and `RaftLog` first takes the group's name from a ballot in that way.

**Test.** The script of this name, and `BadDiskTest.aFolderFromAnotherGroupIsRefused`, whose folder now has a tail to cut.

**Cost.** One small read at a start.
