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

## Speed: a miss

The aim was half the speed of a plain upload of the same bytes. With 9 million rows in three sources, which make 169 MiB, on 32 cores with a load average near 70:

| | seconds |
| --- | --- |
| `curl` puts the bytes into SeaweedFS on the same machine | 1.3, 1.1 |
| A backup into a folder | 10.4 |
| A backup into the bucket | 17.7, 18.4, of which 7 to 9 write. It had 920 MB resident |

That is a fifteenth of the plain upload, where the aim is a half. The bucket is not the limit: each source is one snapshot stream, compressed by gzip on the loop that receives it, and read back on one thread.
Sources already run side by side. Next would be several ranges of keys for each source, each in a file of its own, and zstd. Both change the format. 100 million rows have not been run.
