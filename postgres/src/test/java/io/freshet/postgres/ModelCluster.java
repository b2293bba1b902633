package io.freshet.postgres;

import io.freshet.connect.api.Timeline;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A PostgreSQL cluster with one table of two bigints. A commit is inserted in the log, flushed, and ends, at three
 * instants; an asynchronous one ends before it is flushed. The standby replays what is flushed, some time later.
 */
final class ModelCluster {
    static final class Commit {
        final int xid;
        final long key;
        /** Zero for a delete. */
        final long value;

        final boolean replaces;
        final long position;
        final long sentAt;
        long endedAt = Long.MAX_VALUE;

        Commit(int xid, long key, long value, boolean replaces, long position, long sentAt) {
            this.xid = xid;
            this.key = key;
            this.value = value;
            this.replaces = replaces;
            this.position = position;
            this.sentAt = sentAt;
        }
    }

    /** One run of a primary, from its start to its crash. A deposed one goes on answering. */
    static final class Run {
        final Timeline timeline;
        final List<Commit> log;
        final Set<Integer> running = new TreeSet<>();
        long inserted;
        long flushed;
        boolean crashed;
        boolean held;

        Run(Timeline timeline, List<Commit> log, long end) {
            this.timeline = timeline;
            this.log = new ArrayList<>(
                    log.stream().filter(commit -> commit.position <= end).toList());
            this.inserted = end;
            this.flushed = end;
        }
    }

    private static final long START = 1000;

    final SourceDef source;
    final TableDef table;
    private final Simulation sim;
    /** The latest run on each timeline. */
    private final List<Run> runs = new ArrayList<>(List.of(new Run(new Timeline(1, 1), List.of(), START)));

    boolean hasHold;
    int standbyLagMillis = 2;
    long replayed = START;
    // Near the end of the 32 bits that decoding gives.
    int nextXid = Integer.MAX_VALUE - 500;

    ModelCluster(Simulation sim, String name, long id) {
        this.sim = sim;
        this.source = new SourceDef(id, name, List.of(), "all", 0, 0);
        List<ColumnDef> columns =
                List.of(new ColumnDef("k", SqlType.INT8, true, null), ColumnDef.of("v", SqlType.INT8));
        this.table = new TableDef(id, name, "t", columns, List.of(0));
        flushNowAndThen();
    }

    Run primary() {
        return runs.getLast();
    }

    Run primaryOf(int timeline) {
        return runs.get(timeline - 1);
    }

    /** The commits of the history that has survived, in a range. */
    List<Commit> between(long after, long upto) {
        List<Commit> log = primary().log;
        int from = log.size();
        while (from > 0 && log.get(from - 1).position > after) {
            from--;
        }
        return log.subList(from, log.size()).stream()
                .takeWhile(commit -> commit.position <= upto)
                .toList();
    }

    Map<Long, Long> rowsAt(long position) {
        Map<Long, Long> rows = new TreeMap<>();
        between(0, position).forEach(commit -> rows.put(commit.key, commit.value));
        rows.values().removeIf(value -> value == 0);
        return rows;
    }

    /** Commits a change to a random row, and calls back when the client hears of it, or of a failure. */
    void commit(boolean asynchronous, Runnable answered) {
        Run run = primary();
        if (run.held) {
            soon(200, () -> commit(asynchronous, answered));
            return;
        }
        long key = sim.random().nextInt(12);
        boolean exists = run.log.reversed().stream()
                .filter(each -> each.key == key)
                .findFirst()
                .filter(each -> each.value != 0)
                .isPresent();
        long value = exists && sim.random().nextInt(4) == 0 ? 0 : sim.random().nextLong(1, 1000);
        run.inserted += 8L * sim.random().nextInt(1, 20);
        Commit commit = new Commit(nextXid++, key, value, exists, run.inserted, now());
        run.log.add(commit);
        run.running.add(commit.xid);
        soon(asynchronous ? 50 : 1500, () -> {
            if (run.equals(primary())) {
                flush(run, asynchronous ? 0 : commit.position);
                run.running.remove(commit.xid);
                commit.endedAt = now();
            }
            answered.run();
        });
    }

    /** An open transaction writes, which moves the end of the log and commits nothing. */
    void writeWithoutCommit() {
        primary().inserted += 8L * sim.random().nextInt(1, 200);
    }

    void flush(Run run, long position) {
        if (position > run.flushed && !run.crashed) {
            run.flushed = position;
            soon(
                    1000 * standbyLagMillis,
                    () -> replayed = run.timeline.equals(primary().timeline) ? Math.max(replayed, position) : replayed);
        }
    }

    /** The primary loses what it had not flushed, and gives those positions to other commits. */
    void crash() {
        Run old = runs.removeLast();
        old.crashed = true;
        runs.add(new Run(old.timeline, old.log, old.flushed));
    }

    /** The standby becomes the primary, with what it has replayed. Nobody tells the old one. */
    void promote() {
        runs.add(new Run(new Timeline(1, runs.size() + 1), primary().log, replayed));
    }

    void soon(int mostMicros, Runnable step) {
        sim.after(Duration.ofNanos(sim.random().nextLong(1, 1000L * mostMicros)), step);
    }

    private void flushNowAndThen() {
        sim.after(Duration.ofMillis(200), () -> {
            flush(primary(), primary().inserted);
            flushNowAndThen();
        });
    }

    private long now() {
        return sim.elapsed().toNanos();
    }
}
