# A voter trims the log of another's folder

Open. A model checking the promises found it.

**How it shows.** A voter that is started on another source's folder stops, as it should, but that folder's last log file has changed.

**Cause.** `RaftLog` opens its files before it reads whose they are, and opening cuts what follows the last whole entry. By reading, the folder's own voter would cut the same bytes, so nothing is lost.

**Tried.** Nothing yet. The group's name is in the log of ballots, which would need a way to be read without being opened for writing.

**Test.** The script of this name.
