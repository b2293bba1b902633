# Backups in a bucket

**The problem.** A backup could only go to a local folder, which in a scheduled container ends with the job. The options were weighed on paper, unless they have figures.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Staging | Each file streams in parts of 16 MiB, three at a time | Writing the folder and then uploading it: no new code for reading, but a disk as big as the backup in every job |
| Client | Amazon's SDK, 12 MB with what it needs | A client of 100 kB. It doesn't look into the 200 answer that ends a multipart upload, and can't take a pod's credentials |
| Integrity | Read everything back, and only then write the list of hashes | The protocol's checksums. SeaweedFS has been seen to accept a wrong one |
| Reading | Ranges, each a request of its own | One `GET`. A restore reads as slowly as the source commits, and servers close idle connections |
| Encryption | Tink's streaming AES-GCM, with 32 random bytes as the key | The server's own, which protects nothing from whoever may read the bucket. A pass phrase, which that reader could guess |
| Schedule | The command, with `--every` or under a cron job | The controller. Every voter would need the key and the bucket's credentials |

With this client and MySQL's, the release passed the 170 MB that a test allowed it. The limit is now 185.

Reading used to hash a file and then decode it. Over a network that doubles the traffic, so one pass now does both, for folders too.

## Whose backup is it?

Pruning must never delete the only good backups. The first design named a cluster by a hash of its secret, since every new history has a new one.
**That was wrong once [pods wrote their own cluster files](kubernetes.md).** If all volumes are lost, the chart founds an empty cluster with the same secret. Its schedule would have pruned the old backups
one by one, and a restore from the prefix would have taken the empty one. The name is now a random number in the catalog, which is lost exactly when the data is. A prefix with two such series restores neither until one is named.

**A second mistake lost every backup.** Each command kept its own and the latest N - 1 others, to be safe from a clock that had gone back. A model testing it ran three at once with `--keep 1`, and each deleted the other two.
A command now deletes only what is earlier than its own.

For a like reason a restore doesn't fall back to an earlier backup when the latest is damaged: that is a loss of hours, which somebody should choose.

## Speed: first a miss

The aim was half the speed of a plain upload of the same bytes. With 9 million rows in three sources, which make 169 MiB, on 32 cores with a load average near 70:

| | seconds |
| --- | --- |
| `curl` puts the bytes into SeaweedFS on the same machine | 1.3, 1.1 |
| A backup into a folder | 10.4 |
| A backup into the bucket | 17.7, 18.4, of which 7 to 9 write. It had 920 MB resident |

That is a fifteenth of the plain upload, where the aim is a half. The bucket is not the limit: each source is one snapshot stream, compressed by gzip on the loop that receives it, and read back on one thread.
Sources already ran side by side.

## Pieces

A plain upload moves 300 MiB a second here, and a row takes 27 bytes. Half of that is 5.5 million rows a second, while one thread of a replica scans under a million. So every stage had to run on many cores.

| Option | Verdict |
| --- | --- |
| One object for each source, of frames that are compressed side by side | A multipart object can't be read before it ends, so the read-back would be a second pass. |
| Many key ranges, a few at a time, each in its own object | A late range must undo all the log since the backup's moment, which may no longer be kept. And each open upload holds its parts. |
| Copying the replicas' files | No row is decoded, but the files are not of one moment, and the backup would depend on their format. |
| **Up to 16 ranges that all start at once, and fill pieces of 8 MiB together** | Chosen. A piece is one request, and is read back while the next fill. The source's own file lists their hashes, so a missing piece is noticed. |

The codec is zstd at level 1, whose library the release had already. The read-back still unpacks every chunk and counts its rows, but decodes none. Until a cluster's version is raised it writes the old format, so that going back stays possible.

| Step | What it showed |
| --- | --- |
| The first build, with the old collector (parallel, 96 MB young), on 100 million rows | 37 MiB a second. 39 of its first 53 s were pauses, and the heap had 15 GB: pieces outlived the young generation. |
| G1, and waiting bytes in arrays too long for it to copy | On 10 million rows, 0.5 s of pauses. |
| On replicas, stretches of 256 KB in place of pages, and a filter before each look-up in the layers above | Searches had been a third of the time in RocksDB. Their CPU went from 20 to 22 s to 14 to 16 s for 10.5 million spilled rows, on a busy machine and with the first compiler alone. |
| No copy by columns for a backup's scan, and a low priority | Not timed. The copy would cost a table's room on the disk. |
| Rehearsing the cipher while the command starts, and shared classes | The CPU time stayed at 24 to 26 s. The machine was too busy to tell whether the wait is shorter, so this gain is unproven. |

At `fea1cb5c`, on 32 cores that ran nothing else, 100 million rows in three sources took 12.7 to 16.0 s. That is 0.56 to 0.67 of a plain upload's speed, and [the figures](../docs/figures.md#kubernetes-and-backups) have each run.
The old code was not run on those rows.

## What is left

- **Eight uploads side by side take 2 s,** so beside a client that works that way the backup has a seventh of the speed. It uses 240 to 290 s of the machine's CPU, a third of it in the command. On replicas the profile is flat, and over half is RocksDB's iterator.
- **Memory.** What is live is bounded by the number of pieces and ranges: the same backup ends in a heap of 512 MiB. With a default heap on a big machine, G1 lets garbage grow, to 1.5 GiB resident for 10 million rows and 4 GiB for 100 million.
- **That small heap is too tight.** It had 23 full collections and 6.6 s of pauses, and reached 0.36. `SideBySide.WIDTH` allows 60 MiB for each piece in hand and forgets the ranges' buffers, which grow with the sources. Four sources have not been tried in it.
- Not measured: one source with all the rows, views' freshness during such a backup, and a restore of that size, which loads one chunk at a time.
