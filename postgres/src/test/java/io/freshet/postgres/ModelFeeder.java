package io.freshet.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Standing;
import io.freshet.connect.api.Timeline;
import io.freshet.connect.capture.log.Command;
import io.freshet.connect.capture.log.Feeder;
import io.freshet.connect.capture.log.Intake;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.plan.SourceDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Feeds a log from a {@link ModelCluster}'s standby by the real feeder's rules: in batches, in pieces, or by snapshot. */
final class ModelFeeder implements Feeder {
    private final Env env;
    private final Intake log;
    private final ModelCluster cluster;
    private final Flaw flaw;
    private final Timer reporter;
    private long ticket;
    private boolean stopped;

    ModelFeeder(Env env, Intake log, ModelCluster cluster, Flaw flaw) {
        this.env = env;
        this.log = log;
        this.cluster = cluster;
        this.flaw = flaw;
        // A promotion is noticed late, so that only the witness can keep a deposed primary's readings out.
        this.reporter = env.every(Duration.ofMillis(700), this::report);
        append(new Command.Discard());
        append(new Command.Define(cluster.table));
        log.whenApplied(this::feedSoon);
    }

    @Override
    public void want(long latest, long position) {
        ticket = latest;
    }

    @Override
    public void stop() {
        stopped = true;
        reporter.cancel();
    }

    private void report() {
        Timeline timeline = cluster.primary().timeline;
        SourceDef.Server server = new SourceDef.Server("model", timeline.number(), "", "", "", Map.of());
        log.report(new SourceStatus(
                SourceStatus.State.STREAMING,
                null,
                new SourceStatus.Primary(server, timeline, 0, cluster.hasHold, true),
                "standby",
                cluster.replayed,
                0,
                0,
                0,
                List.of()));
    }

    private void feedSoon() {
        env.schedule(Duration.ofMillis(env.random().nextInt(1, 12)), () -> {
            if (!stopped) {
                feed(log.standing());
                log.witnessed(ticket);
                log.whenApplied(this::feedSoon);
            }
        });
    }

    private void feed(Standing standing) {
        assertThat(standing.invalid()).isNull();
        Origin before = standing.origin();
        Origin origin = new Origin(
                before != null && flaw == Flaw.IGNORES_PROMOTIONS ? before.timeline() : cluster.primary().timeline,
                0,
                0,
                new byte[0]);
        if (before == null
                || (cluster.replayed > standing.head() && env.random().nextInt(150) == 0)) {
            snapshot(origin);
            return;
        }
        if (!origin.timeline().equals(before.timeline())) {
            append(new Command.Follow(origin));
        }
        List<ModelCluster.Commit> commits = cluster.between(standing.head(), cluster.replayed);
        if (!commits.isEmpty() && env.random().nextInt(10) == 0) {
            append(new Command.Piece(
                    addEdit(commits.getFirst(), new RowBuilder()).toBytes()));
            append(new Command.Seal(commits.getFirst().position, commits.getFirst().xid, null));
        } else if (cluster.replayed > standing.head()) {
            RowBuilder edits = new RowBuilder();
            int[] ends = commits.stream()
                    .mapToInt(commit -> addEdit(commit, edits).length())
                    .toArray();
            append(new Command.Commits(
                    commits.stream().mapToLong(commit -> commit.position).toArray(),
                    commits.stream().mapToInt(commit -> commit.xid).toArray(),
                    ends,
                    edits.toBytes(),
                    cluster.replayed,
                    null));
        }
    }

    private void snapshot(Origin origin) {
        cluster.rowsAt(cluster.replayed).forEach((key, value) -> {
            RowBuilder edits = new RowBuilder();
            Edits.insert(edits, cluster.table.id(), row(key), row(key, value));
            append(new Command.Load(edits.toBytes()));
        });
        append(new Command.Sweep(cluster.table.id(), 0, RowMapView.END / 2, true));
        append(new Command.Sweep(cluster.table.id(), RowMapView.END / 2, RowMapView.END, true));
        append(new Command.Replace(cluster.replayed, origin));
    }

    private RowBuilder addEdit(ModelCluster.Commit commit, RowBuilder edits) {
        Slice key = row(commit.key);
        if (commit.value == 0) {
            Edits.delete(edits, cluster.table.id(), key);
        } else if (commit.replaces) {
            Edits.update(edits, cluster.table.id(), key, key, row(commit.key, commit.value));
        } else {
            Edits.insert(edits, cluster.table.id(), key, row(commit.key, commit.value));
        }
        return edits;
    }

    private void append(Command command) {
        log.append(Command.CODEC.encode(command));
    }

    private static Slice row(long... values) {
        RowBuilder row = new RowBuilder();
        Arrays.stream(values).forEach(row::addWord);
        return Slice.of(row);
    }
}
