package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.backup.Backup;
import io.freshet.cli.backup.BucketBackup;
import io.freshet.cli.backup.Series;
import io.freshet.cli.backup.Shelf;
import io.freshet.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Save a running cluster's definitions and built-in tables at one real moment.")
final class BackupCommand extends ClusterCommand {
    /** A backup that failed is tried again after this, if that is sooner than the next. */
    private static final Duration RETRY = Duration.ofMinutes(5);

    @Option(
            names = "--to",
            required = true,
            paramLabel = "B",
            description = "A new folder, or s3://BUCKET/PREFIX, under which each backup gets a folder of its own.")
    private String to;

    @Mixin
    private final BucketOptions bucket = new BucketOptions();

    @Option(
            names = "--keep",
            paramLabel = "N",
            description = "Once it is saved in a bucket, delete all but this cluster's latest N backups there.")
    private @Nullable Integer keep;

    @Option(
            names = "--every",
            paramLabel = "TIME",
            description =
                    "Stay running, and take a backup whenever the last in the bucket is this old, such as 30m, 6h or 1d.")
    private @Nullable String every;

    @Override
    void run() throws IOException, InterruptedException {
        if (!Shelf.isUrl(to)) {
            require(keep == null && every == null, "--keep and --every need an s3:// URL");
            Path folder = bucket.folder(to);
            report(Backup.take(clusterOfThisRelease(), folder));
            return;
        }
        require(keep == null || keep > 0, "--keep must be at least 1");
        Duration period = every == null ? null : periodOf(every);
        try (Shelf shelf = bucket.shelf(to, err())) {
            if (period == null) {
                takeOne(shelf);
            } else {
                keepTaking(shelf, period);
            }
        }
    }

    /** The bucket says when the last was taken, so a restart neither skips one nor prunes the old ones away early. */
    private void keepTaking(Shelf shelf, Duration period) throws InterruptedException {
        Instant due = Instant.now();
        while (!Thread.interrupted()) {
            // The clock may have been set back since it gave that time.
            Instant woken = Instant.now();
            Thread.sleep(Duration.between(woken, earlier(due, woken.plus(period))));
            Instant now = Instant.now();
            due = now.plus(period);
            try {
                Optional<Instant> later = shelf.lastTime(Backup.seriesOf(clusterOfThisRelease()))
                        .filter(now::isAfter)
                        .map(last -> last.plus(period))
                        .filter(now::isBefore);
                if (later.isPresent()) {
                    due = later.get();
                } else {
                    takeOne(shelf);
                }
            } catch (IOException | RuntimeException e) {
                due = earlier(due, Instant.now().plus(RETRY));
                err().println("freshet: " + RootCommand.describe(e));
                err().flush();
            }
        }
    }

    private static Instant earlier(Instant one, Instant other) {
        return one.isBefore(other) ? one : other;
    }

    private static Duration periodOf(String text) {
        require(text.matches("[1-9]\\d{0,5}[smhd]"), "--every takes a time such as 30m, 6h or 1d");
        return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }

    private void takeOne(Shelf shelf) throws IOException {
        LocalCluster cluster = clusterOfThisRelease();
        Series series = Backup.seriesOf(cluster);
        BucketBackup backup = shelf.next(series);
        report(Backup.take(cluster, backup));
        out().println("It is in " + backup);
        if (keep != null) {
            shelf.prune(series, backup, keep).forEach(old -> out().println("Deleted " + old));
        }
    }

    private void report(Backup.Summary saved) {
        out().printf(
                        "Saved %d rows of %d tables, and %d views%s%n",
                        saved.rows(),
                        saved.tables(),
                        saved.views(),
                        saved.frontier().positions().length == 0 ? "." : ", at " + saved.frontier());
        for (int shard : saved.skippedShards()) {
            out().printf(
                            "Store shard %d can't spare a voter to copy, so a restore will compute its views again.%n",
                            shard);
        }
    }
}
