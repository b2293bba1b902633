package io.freshet.e2e.simulation.capture;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Chunk;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Timeline;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A PostgreSQL cluster with a few {@link ModelTable}s. A commit is inserted in the log, flushed, and ends, at three
 * instants; an asynchronous one ends before it is flushed. The standby replays what is flushed, some time later.
 */
final class ModelCluster {
    static final class Commit {
        final int xid;
        final ModelWork.Transaction work;

        /** As it leaves them. */
        final Map<String, ModelTable> tables;

        final long position;
        final long sentAt;
        long endedAt = Long.MAX_VALUE;

        Commit(int xid, ModelWork.Transaction work, Map<String, ModelTable> tables, long position, long sentAt) {
            this.xid = xid;
            this.work = work;
            this.tables = tables;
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

    /**
     * What a query on the decoded server sees.
     *
     * @param running the commits up to {@code upto} that it does not
     */
    record Snapshot(Map<String, ModelTable> tables, long upto, Set<Integer> running) {}

    record Read(Chunk chunk, int rows) {}

    private static final long START = 1000;

    final SourceDef source;
    final ModelWork work;
    final boolean isDecodedOnPrimary;

    /** By source, where its slot starts. */
    final Map<String, Long> slots = new HashMap<>();

    final List<Read> reads = new ArrayList<>();

    /** The tables that no chunk can be read from. */
    final Set<String> locked = new HashSet<>();

    private final Map<String, ModelTable> firstTables;
    private final Simulation sim;
    /** The latest run on each timeline. */
    private final List<Run> runs = new ArrayList<>(List.of(new Run(new Timeline(1, 1), List.of(), START)));

    boolean hasHold;
    boolean isFlaky;
    boolean isCalm;
    boolean isDecodingStalled;
    Duration decodingLag = Duration.ZERO;
    int chunkMillis = 5;

    /** How long the stream may stand still after a draft, so that shadows get to read it. */
    int draftMillis;

    int snapshots;
    int standbyLagMillis = 2;
    long replayed = START;
    // Near the end of the 32 bits that decoding gives.
    int nextXid = Integer.MAX_VALUE - 500;

    ModelCluster(Simulation sim, String name, long id, boolean isDecodedOnPrimary) {
        this.sim = sim;
        this.source = PostgresSourceOptions.define(id, name, List.of(), "all");
        this.isDecodedOnPrimary = isDecodedOnPrimary;
        this.work = new ModelWork(sim.random());
        this.firstTables = work.firstTables();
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

    Map<String, ModelTable> tablesAt(long position) {
        return primary().log.reversed().stream()
                .filter(commit -> commit.position <= position)
                .findFirst()
                .map(commit -> commit.tables)
                .orElse(firstTables);
    }

    /** How far the decoded server has come. */
    long decodable() {
        return isDecodedOnPrimary ? primary().flushed : replayed;
    }

    /** The commits that are in the decoded server's log, and that it does not show yet. */
    Stream<Commit> invisible() {
        return isDecodedOnPrimary ? running() : Stream.empty();
    }

    boolean hasInvisibleDdl() {
        return invisible().anyMatch(commit -> commit.work.altered() != null);
    }

    Snapshot snapshot() {
        long upto = isDecodedOnPrimary ? primary().inserted : replayed;
        long prefix = invisible().mapToLong(commit -> commit.position - 1).min().orElse(upto);
        Set<Integer> running = invisible().map(commit -> commit.xid).collect(Collectors.toSet());
        Map<String, ModelTable> tables = tablesAt(prefix);
        for (Commit commit : between(prefix, upto)) {
            tables = running.contains(commit.xid) ? tables : commit.work.applyTo(tables);
        }
        return new Snapshot(tables, upto, running);
    }

    /** Whether something that fails once in so many times does so now. */
    boolean strikes(int times) {
        return isFlaky && sim.random().nextInt(times) == 0;
    }

    void calmDown() {
        isCalm = true;
        isFlaky = false;
        isDecodingStalled = false;
    }

    /** Commits a change to a random row, and calls back when the client hears of it, or of a failure. */
    void commit(boolean asynchronous, Runnable answered) {
        commit(tables -> work.write(tables, List.of(ModelWork.STEADY), 1), asynchronous, 0, answered);
    }

    /** @param mostUnseenMicros how long it may take to end, once it has been flushed */
    void commit(
            Function<Map<String, ModelTable>, ModelWork.Transaction> statements,
            boolean asynchronous,
            int mostUnseenMicros,
            Runnable answered) {
        Run run = primary();
        Map<String, ModelTable> tables = tablesAt(run.inserted);
        ModelWork.Transaction transaction = run.held ? null : statements.apply(tables);
        if (transaction == null || running().anyMatch(other -> transaction.conflictsWith(other.work))) {
            soon(run.held ? 200 : 2000, () -> commit(statements, asynchronous, mostUnseenMicros, answered));
            return;
        }
        run.inserted += 8L * sim.random().nextInt(1, 20);
        Commit commit = new Commit(nextXid++, transaction, transaction.applyTo(tables), run.inserted, now());
        run.log.add(commit);
        run.running.add(commit.xid);
        Runnable end = () -> {
            if (run.equals(primary())) {
                run.running.remove(commit.xid);
                commit.endedAt = now();
            }
            answered.run();
        };
        soon(asynchronous ? 50 : 1500, () -> {
            if (run.equals(primary())) {
                flush(run, asynchronous ? 0 : commit.position);
            }
            if (mostUnseenMicros == 0) {
                end.run();
            } else {
                soon(mostUnseenMicros, end);
            }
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

    private Stream<Commit> running() {
        Run run = primary();
        return run.log.reversed().stream()
                .filter(commit -> run.running.contains(commit.xid))
                .limit(run.running.size());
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
