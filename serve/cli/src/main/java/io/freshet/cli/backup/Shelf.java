package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.bucket.Bucket;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The backups under one prefix of a bucket. Each has a folder there, named by its time, its cluster and a random number. Clusters may share
 * a shelf: none prunes another's backups, or is restored in its place.
 *
 * <p>A backup ranks after all that its cluster had here when it began. If its time would not put it there, its name ends in one that does.
 */
public final class Shelf implements AutoCloseable {
    private static final Pattern URL = Pattern.compile("(?i:s3)://([\\w.-]+)(?:/+(.*?))?/*");
    private static final String STAMP = "(\\d{8}T\\d{6}\\.\\d{3}Z)";
    private static final String RANK = "-ranks-as-";
    private static final Pattern OBJECT =
            Pattern.compile("(" + STAMP + "-(\\p{XDigit}{12})-\\p{XDigit}{8}(?:" + RANK + STAMP + ")?/)[^/]+");
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    /** An unfinished backup that is younger may still be being written. */
    private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

    private final Bucket bucket;
    private final String prefix;
    private final BackupKey key;
    private final Meter meter;

    /** One backup's folder. */
    private record Entry(String prefix, String time, String rank, String cluster, boolean isWhole) {}

    /** Shows the progress of transfers on {@code progress}. */
    public Shelf(String url, BackupKey key, PrintWriter progress) throws IOException {
        Matcher parts = URL.matcher(url);
        require(parts.matches(), "'" + url + "' is not of the form s3://BUCKET/PREFIX");
        this.prefix = parts.group(2) == null || parts.group(2).isEmpty() ? "" : parts.group(2) + "/";
        this.key = key;
        this.meter = new Meter(progress);
        this.bucket = new Bucket(parts.group(1));
    }

    public static boolean isUrl(String text) {
        return text.regionMatches(true, 0, "s3:/", 0, 4);
    }

    /** A place for the cluster's next backup. Asking for it shows that the bucket can be reached. */
    public BucketBackup next(Series cluster) throws IOException {
        return next(cluster, Instant.now());
    }

    BucketBackup next(Series cluster, Instant now) throws IOException {
        require(!isOneBackup(), this + " is a backup: name the prefix that it is under");
        String rank = entries(List.of()).stream()
                .filter(entry -> entry.cluster.equals(cluster.toString()))
                .findFirst()
                .map(latest -> TIME.parse(latest.rank, Instant::from).plusMillis(1))
                .filter(now::isBefore)
                .map(least -> RANK + TIME.format(least))
                .orElse("");
        return at(prefix + TIME.format(now) + "-" + cluster + "-"
                + HexFormat.of().toHexDigits(new SecureRandom().nextInt()) + rank + "/");
    }

    /** When the cluster's latest whole backup here was begun. */
    public Optional<Instant> lastTime(Series cluster) throws IOException {
        return entries(List.of()).stream()
                .filter(entry -> entry.isWhole && entry.cluster.equals(cluster.toString()))
                .findFirst()
                .map(entry -> TIME.parse(entry.time, Instant::from));
    }

    /** The backup that the URL names, or else the latest whole one under it. */
    public BucketBackup latest() throws IOException {
        if (isOneBackup()) {
            return at(prefix);
        }
        Map<String, BucketBackup> ofEach = new TreeMap<>();
        entries(List.of()).stream()
                .filter(Entry::isWhole)
                .forEach(entry -> ofEach.putIfAbsent(entry.cluster, at(entry.prefix)));
        require(!ofEach.isEmpty(), this + " holds no finished backup");
        require(
                ofEach.size() == 1,
                this + " holds backups of several clusters, so name one. Their latest are " + ofEach.values());
        return ofEach.values().iterator().next();
    }

    /**
     * Deletes the cluster's whole backups but for the latest, and what interrupted ones have left. It deletes none that is later than
     * {@code made}, so commands that overlap never delete the last of them all.
     *
     * @return the whole ones that it has deleted
     */
    public List<BucketBackup> prune(Series cluster, BucketBackup made, int keep) throws IOException {
        String abandoned = TIME.format(Instant.now().minus(ABANDONED_AFTER));
        List<BucketBackup> deleted = new ArrayList<>();
        int kept = 0;
        boolean isEarlier = false;
        for (Entry entry : entries(bucket.unfinished(prefix))) {
            if (!entry.cluster.equals(cluster.toString())) {
                continue;
            }
            boolean isSurplus = entry.isWhole ? ++kept > keep : entry.time.compareTo(abandoned) < 0;
            if (isSurplus && isEarlier) {
                at(entry.prefix).delete();
                if (entry.isWhole) {
                    deleted.add(at(entry.prefix));
                }
            }
            isEarlier |= entry.prefix.equals(made.prefix());
        }
        return deleted;
    }

    @Override
    public String toString() {
        return at(prefix).toString();
    }

    @Override
    public void close() {
        meter.end();
        bucket.close();
    }

    private boolean isOneBackup() throws IOException {
        return bucket.list(prefix + BucketBackup.LAST_OBJECT).containsKey(prefix + BucketBackup.LAST_OBJECT);
    }

    private BucketBackup at(String folder) {
        return new BucketBackup(bucket, folder, key, meter);
    }

    /** The latest first. */
    private List<Entry> entries(List<String> uploading) throws IOException {
        Map<String, Entry> entries = new HashMap<>();
        uploading.forEach(object -> note(entries, object, false));
        bucket.list(prefix, (object, _) -> note(entries, object, true));
        return entries.values().stream()
                .sorted(Comparator.comparing(Entry::rank)
                        .thenComparing(Entry::prefix)
                        .reversed())
                .toList();
    }

    private void note(Map<String, Entry> entries, String object, boolean isStored) {
        Matcher name = OBJECT.matcher(object.substring(prefix.length()));
        if (name.matches()) {
            String folder = prefix + name.group(1);
            boolean isWhole = isStored && object.equals(folder + BucketBackup.LAST_OBJECT);
            entries.merge(
                    folder,
                    new Entry(
                            folder,
                            name.group(2),
                            Objects.requireNonNullElse(name.group(4), name.group(2)),
                            name.group(3),
                            isWhole),
                    (known, next) -> known.isWhole ? known : next);
        }
    }
}
