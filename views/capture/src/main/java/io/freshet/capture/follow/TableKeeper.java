package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.capture.log.PartCopy;
import io.freshet.capture.log.Revision;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.core.Check;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the log's tables, and then Freshet's catalog, in step with the upstream's. While a table may not be as the upstream had it,
 * nothing may be shown of it. For a moment that is best done by giving the whole source no moment, since its views can then go on
 * from where they were. A table that needs longer is <em>set aside</em>: its views are filled again, and all others go on.
 */
final class TableKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(TableKeeper.class);

    /** How long the whole source may wait for one table. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** A merge may take this much longer for each row that it changes, as any big transaction would. */
    private static final long NANOS_PER_CHANGE = 5000;

    private static final Duration TIDY_PERIOD = Duration.ofSeconds(1);

    /** A copy that nothing is planned on is kept this long, for the queries that are reading it. */
    private static final Duration KEPT = Duration.ofSeconds(30);

    private final Try attempt;
    private final Connector.Link link;
    private final Connection connection;
    private final Copier copier;
    private final Restlessness restlessness;
    private final UnusedTables unused;
    private final SnapshotRounds rounds = new SnapshotRounds();

    /** The tables that a folder of format 4 or earlier was copying, for which it kept no progress. */
    private final List<Long> unplanned;

    private Origin origin;
    private Description tables;
    private Map<Long, List<Part>> parts;
    private Revision.Snapshot snapshot;
    private long soundFrom;
    private long settledAtNanos;
    private long tidiedAtNanos;

    TableKeeper(Try attempt, Connector.Link link, Connection connection, Copier copier) {
        this.attempt = attempt;
        this.link = link;
        this.connection = connection;
        this.copier = copier;
        this.restlessness = new Restlessness(attempt.env::nanoTime, attempt.log::momentsFound);
        this.unused = new UnusedTables(attempt);
        this.origin = Check.notNull(attempt.log.standing().origin(), "the origin");
        this.tables = link.describe(origin).orElseThrow();
        this.parts = tables.parts();
        this.unplanned = tables.definitions().stream()
                .filter(table -> table.copiedAt() == Upstream.COPYING
                        && !copier.tableIds().contains(table.id()))
                .map(TableDef::id)
                .toList();
        this.snapshot = attempt.log.snapshot();
        this.soundFrom = attempt.log.soundFrom();
        this.settledAtNanos = attempt.env.nanoTime();
        this.tidiedAtNanos = settledAtNanos;
    }

    Origin origin() {
        return origin;
    }

    Revision.Snapshot snapshot() {
        return snapshot;
    }

    /** Whether this is the present copy of a table. */
    boolean has(long tableId) {
        return parts.containsKey(tableId);
    }

    /** Carries on with whatever an earlier try had logged. */
    void resume(Runnable next) {
        define();
        copier.replan(Math.max(attempt.head(), origin.describedAt()), plan -> {
            // A pinned snapshot ends with its connection, and so does what a wait has found.
            copier.copies().stream()
                    .filter(copy -> (copy.part().counted() && !copy.hasReadAll()) || copier.waitsForWriters(copy))
                    .filter(this::hasBegun)
                    .forEach(plan::restart);

            unplanned.stream()
                    .filter(this::has)
                    .forEach(
                            id -> parts.getOrDefault(id, List.of()).forEach(part -> plan.start(id, part, false, true)));
            // The connector may need until there to prove what an earlier connection had begun to.
            copier.copies().stream()
                    .filter(copy -> copy.part().equals(PartCopy.FENCE)
                            && Math.max(attempt.head(), copy.since()) < origin.describedAt())
                    .forEach(plan::restart);
        });
        publish(next);
    }

    /** Takes an origin that has the same tables. */
    void see(Origin later) {
        origin = later;
        attempt.append(new Command.Revise(new Revision(origin, snapshot, soundFrom, List.of(), List.of()), false));
    }

    /** Takes the upstream's tables as they are now. */
    void follow(Observation.Described described, boolean mends, Runnable next) {
        Map<Long, List<Part>> before = parts;
        origin = described.origin();
        tables = link.describe(origin).orElseThrow();
        parts = tables.parts();
        CopyPlan plan = new CopyPlan(attempt.env.random(), copier, described.decodedAfter());
        copier.tableIds().stream().filter(id -> !has(id)).forEach(plan::end);
        Set<Long> restless = new LinkedHashSet<>();
        boolean starved = !described.altered().isEmpty() && restlessness.onAnyAltered(origin.describedAt());
        for (TableDef table : tables.definitions()) {
            long id = table.id();
            boolean beside = table.copiedAt() != Upstream.COPYING;
            if (!before.containsKey(id) || described.altered().contains(id)) {
                copier.distrustChunks(id);
                plan.follow(id, before.getOrDefault(id, List.of()), parts.getOrDefault(id, List.of()), beside);
                if (before.containsKey(id)
                        && (restlessness.onAltered(id, origin.describedAt()) || starved)
                        && beside
                        && snapshot == Revision.Snapshot.NONE) {
                    restless.add(id);
                } else if (beside) {
                    soundFrom = Math.max(soundFrom, origin.describedAt());
                }
            }
        }
        setAside(restless, plan, "it is altered too often");
        record(plan, revision -> new Command.Revise(revision, mends), next);
    }

    /** A batch has come with no DDL. */
    void onQuiet() {
        restlessness.onQuiet(attempt.head());
    }

    /** Sees to the copies, between two transactions and while no batch is asked for. */
    void advance(Runnable next) {
        long now = attempt.env.nanoTime();
        if (now - tidiedAtNanos >= TIDY_PERIOD.toNanos()) {
            freeUnused(KEPT);
        }
        Set<Long> unsettled = copier.tablesCopiedBeside();
        settledAtNanos = unsettled.isEmpty() ? now : settledAtNanos;
        Set<Long> whole = copier.wholeTables();
        Set<Long> ready = whole.stream().filter(restlessness::hasCalmed).collect(Collectors.toSet());
        boolean leavesTheRest = snapshot != Revision.Snapshot.NONE
                && rounds.areOver(copier.unfinished(), restlessness)
                && !ready.isEmpty();
        // The position just after the head may have been used.
        whole.removeIf(id -> unsettled.contains(id) ? attempt.head() < soundFrom : !restlessness.hasCalmed(id));
        if (snapshot == Revision.Snapshot.NONE
                ? !whole.isEmpty()
                : whole.containsAll(leavesTheRest ? unsettled : copier.tableIds())) {
            new Merging(whole, whole.stream().filter(unsettled::contains).toList(), next).run();
        } else if (leavesTheRest && !ready.containsAll(unsettled)) {
            unsettled.removeAll(ready);
            giveUpOn(unsettled, next);
        } else if (isOverdue(0)) {
            giveUpOn(unsettled, next);
        } else {
            next.run();
        }
    }

    void freeUnused(Duration patience) {
        tidiedAtNanos = attempt.env.nanoTime();
        unused.free(parts.keySet(), copier.copies(), patience);
    }

    private boolean hasBegun(PartCopy copy) {
        return !copy.done().isEmpty()
                || LongStream.of(copy.target(), copy.partial(), copy.gone()).anyMatch(id -> attempt.log.rowsOf(id) > 0);
    }

    private boolean isOverdue(long changes) {
        return snapshot == Revision.Snapshot.NONE
                && attempt.env.nanoTime() - settledAtNanos > PATIENCE.toNanos() + changes * NANOS_PER_CHANGE;
    }

    private void giveUpOn(Set<Long> ids, Runnable next) {
        CopyPlan plan = new CopyPlan(attempt.env.random(), copier, attempt.head());
        setAside(ids, plan, "other tables' views would wait too long for it");
        withholdMoments();
        record(plan, revision -> new Command.Revise(revision, false), next);
    }

    private void setAside(Set<Long> ids, CopyPlan plan, String reason) {
        ids.forEach(plan::setAside);
        redefine(ids, table -> {
            LOG.info("Setting table {} aside, because {}", table.qualifiedName(), reason);
            return upstreamOf(table).setAside(origin.describedAt());
        });
    }

    /** A replica that has reached the head may not yet have the last of the rows, which took no position. */
    private void finish(Set<Long> ids, boolean merged, Runnable next) {
        CopyPlan plan = new CopyPlan(attempt.env.random(), copier, attempt.head());
        ids.forEach(plan::end);
        LOG.info(
                "Copied {} rows of source {}, as of position {}",
                ids.stream()
                        .flatMap(id -> copier.copiesOf(id).stream())
                        .mapToLong(PartCopy::rows)
                        .sum(),
                attempt.source.name(),
                attempt.head());
        Set<Long> unread = new HashSet<>(ids);
        unread.removeAll(copier.tablesCopiedBeside());
        redefine(unread, table -> upstreamOf(table).copied(attempt.head() + 1));
        if (merged || snapshot != Revision.Snapshot.NONE) {
            withholdMoments();
        }
        snapshot = Revision.Snapshot.NONE;
        record(plan, revision -> merged ? new Command.Settle(revision) : new Command.Revise(revision, false), next);
    }

    /** Until the stream goes on, which is only once the catalog has been changed. */
    private void withholdMoments() {
        soundFrom = Math.max(soundFrom, attempt.head() + 1);
    }

    private void redefine(Set<Long> ids, Function<TableDef, Upstream> change) {
        if (!ids.isEmpty()) {
            tables = tables.redefining(tables.definitions().stream()
                    .filter(table -> ids.contains(table.id()))
                    .collect(Collectors.toMap(TableDef::id, change)));
            origin = origin.with(tables);
        }
    }

    private void record(CopyPlan plan, Function<Revision, Command> command, Runnable next) {
        define();
        attempt.append(command.apply(new Revision(origin, snapshot, soundFrom, plan.started(), plan.ended())));
        copier.follow(plan);
        publish(next);
    }

    private void define() {
        for (TableDef table : tables.definitions()) {
            if (!table.equals(attempt.log.definition(table.id()))) {
                attempt.append(new Command.Define(table));
            }
        }
    }

    private void publish(Runnable next) {
        copier.define(tables.definitions());
        attempt.whenApplied(() -> {
            if (!attempt.endIfInvalid()) {
                attempt.catalog.publish(attempt, tables, () -> {
                    connection.expedite(tables.definitions().stream()
                            .mapToLong(TableDef::copiedAt)
                            .filter(at -> at != Upstream.COPYING)
                            .reduce(soundFrom, Math::max));
                    next.run();
                });
            }
        });
    }

    private static Upstream upstreamOf(TableDef table) {
        return Check.notNull(table.upstream(), "the table's upstream");
    }

    /** One transaction that gives tables the rows which were copied beside them. The stream waits meanwhile. */
    private final class Merging {
        private final Set<Long> whole;
        private final List<Long> merged;
        private final Runnable next;
        private @Nullable Stretches stretches;
        private int index;

        Merging(Set<Long> whole, List<Long> merged, Runnable next) {
            this.whole = whole;
            this.merged = merged;
            this.next = next;
        }

        void run() {
            while (index < merged.size()) {
                if (!attempt.hasRoom()) {
                    attempt.whenRoom(this::goOnUnlessOverdue);
                    return;
                }
                long id = merged.get(index);
                if (stretches == null) {
                    stretches = new Stretches(
                            attempt.log,
                            id,
                            copier.copiesOf(id).stream()
                                            .mapToLong(copy -> attempt.log.rowsOf(copy.target()))
                                            .sum()
                                    - (copier.copiesOf(id).stream().anyMatch(PartCopy::inTable)
                                            ? 0
                                            : attempt.log.rowsOf(id)));
                }
                attempt.append(stretches.next(
                        (from, to) -> new Command.Merge(id, from, to, snapshot != Revision.Snapshot.NONE)));
                if (!stretches.hasNext()) {
                    stretches = null;
                    index++;
                }
            }
            finish(whole, !merged.isEmpty(), next);
        }

        private void goOnUnlessOverdue() {
            if (snapshot == Revision.Snapshot.NONE
                    && isOverdue(
                            merged.stream().mapToLong(attempt.log::stagedRowsOf).sum())) {
                attempt.append(new Command.Discard());
                giveUpOn(copier.tablesCopiedBeside(), next);
            } else {
                run();
            }
        }
    }
}
