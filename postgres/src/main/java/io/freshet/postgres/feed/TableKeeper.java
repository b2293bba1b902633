package io.freshet.postgres.feed;

import io.freshet.connect.api.History;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Standing;
import io.freshet.connect.capture.log.Command;
import io.freshet.core.Check;
import io.freshet.plan.Catalog;
import io.freshet.plan.SourceDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the log's tables in step with the server's. Whatever has happened to one, the answer is the same: if the evidence
 * shows that the stream accounts for its rows it is altered to match, and if not it is copied afresh. The ledger is logged
 * first and the catalog follows, and only then may the log go on, so no view passes a change that it was not planned for.
 */
final class TableKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(TableKeeper.class);
    /** A copy that nothing is planned on is kept this long, for the queries that are reading it. */
    private static final Duration KEPT = Duration.ofSeconds(30);

    private static final Duration TIDY_PERIOD = Duration.ofSeconds(5);

    private final Workbench bench;
    private final LogWriter log;
    private final Session control;
    private final Copies copies;
    private final Continuity continuity;
    private final Truncations truncations;
    private final Map<Long, Long> unusedSinceNanos = new HashMap<>();

    private long tidiedAtNanos = System.nanoTime();
    private Origin origin;
    private Ledger ledger;
    private LongSet ids = LongSet.of();
    /** The very object that the ledger was last found to agree with. */
    private @Nullable Layout agreed;

    TableKeeper(Workbench bench, Session control, Copies copies, Continuity continuity, Truncations truncations) {
        this.bench = bench;
        this.log = bench.log();
        this.control = control;
        this.copies = copies;
        this.origin = Check.notNull(log.standing().origin(), "the origin");
        this.ledger = Ledger.of(log.standing()).orElseThrow();
        this.continuity = continuity;
        this.truncations = truncations;
        for (Followed table : ledger.tables()) {
            if (log.standing().head() < origin.describedAt()
                    && table.earlier() != null
                    && Evidence.needsTruncation(table.earlier(), table.published())) {
                truncations.expect(table.id(), origin.describedAt());
            }
        }
    }

    Origin origin() {
        return origin;
    }

    Ledger ledger() {
        return ledger;
    }

    /** Whether this is the present copy of a table. */
    boolean has(long tableId) {
        return ids.contains(tableId);
    }

    /** Carries on with whatever an earlier try had logged. */
    void resume() throws Stall, InterruptedException {
        ids = LongOpenHashSet.toSet(ledger.tables().stream().mapToLong(Followed::id));
        bench.outbox().decodeFor(new Outbox.Tables(ledger.tables(), origin.describedAt()));
        copies.follow(ledger);
        bench.catalog().publish(ledger);
    }

    @SuppressWarnings("ReferenceEquality") // This is asked for every batch, and the layout is seldom a new one.
    boolean agreesWith(Layout layout) {
        agreed = layout == agreed || layout.equals(ledger.layout()) ? layout : null;
        return agreed != null;
    }

    /**
     * Takes the server's tables as they are now. No frontier will fall between the log's head and the present.
     *
     * @param doubts for tables that the stream has given cause to copy afresh, by id, the reason
     * @return false if the log has stopped
     */
    boolean follow(Layout layout, Map<Long, String> doubts) throws SQLException, Stall, InterruptedException {
        long position = control.position();
        Standing standing = log.flush();
        boolean caughtUp = standing.head() >= origin.describedAt();
        Map<Long, Layout.Table> kept = new HashMap<>();
        for (Followed known : ledger.tables()) {
            Layout.Table now = layout.table(known.published().oid()).orElse(null);
            Layout.Table since = caughtUp || known.earlier() == null ? known.published() : known.earlier();
            String doubt = now == null
                    ? null
                    : doubts.containsKey(known.id()) ? doubts.get(known.id()) : doubtOf(known, since, now);
            if (doubt != null) {
                LOG.info(
                        "Copying table {} of source {} afresh, because {}",
                        now,
                        bench.source().name(),
                        doubt);
            } else if (now != null) {
                kept.put(now.oid(), since);
                if (Evidence.needsTruncation(known.published(), now)) {
                    truncations.expect(known.id(), position);
                }
            }
        }
        SourceDef source = bench.source();
        Schema schema = Schema.byIdentity(
                source, ledger, TableNames.of(ledger, bench.catalog().latest(), source.name()));
        List<Followed> tables = schema.follow(layout, position, table -> Optional.ofNullable(kept.get(table.oid())));
        Ledger next =
                ledger.with(tables).remembering(schema.formerNames(tables)).losing(schema.lostAmong(tables));
        if (next.revision() != ledger.revision()) {
            Upstream.Witness witness = continuity.witnessBy(position);
            next = next.after(new Ledger.Alteration(position, witness.digest()), standing.head())
                    .witnessed(witness, ledger.definitions());
        }
        Long misfit = standing.misfitTable();
        return record(next, position, misfit != null && doubts.containsKey(misfit));
    }

    /**
     * The tables whose new files a stream that has come this far has not accounted for, each with the reason to copy it.
     *
     * @param latest those of its latest batch
     */
    Map<Long, String> untruncated(List<Outbox.Truncation> latest, long upto) throws SQLException, InterruptedException {
        return truncations.unproven(latest, upto, ledger.tables(), origin.history()).stream()
                .collect(Collectors.toMap(id -> id, _ -> Evidence.REWRITTEN));
    }

    /** The server has been promoted, and its history continues the log's. */
    void moveTo(History later) throws SQLException, InterruptedException {
        origin = origin.on(later).readFrom(control.startedAt(), log.standing().head());
        log.append(new Command.Follow(origin));
    }

    /** Takes this origin, which differs from the present one only in what is known of the servers' runs. */
    void see(Origin later) throws InterruptedException {
        if (!later.equals(origin)) {
            origin = later;
            log.append(new Command.Follow(origin));
        }
    }

    /**
     * Sees to the copies, between two transactions.
     *
     * @return false if the log has stopped
     */
    boolean advance(long head) throws SQLException, Stall, InterruptedException {
        if (System.nanoTime() - tidiedAtNanos >= TIDY_PERIOD.toNanos()) {
            forgetUnused(KEPT);
        }
        List<Long> whole = copies.isEmpty() ? List.of() : copies.advance(head, control);
        // A replica that has reached the head may not yet have the last of the rows, which took no position.
        return whole.isEmpty()
                || record(
                        ledger.with(ledger.tables().stream()
                                .map(table -> whole.contains(table.id())
                                        ? table.with(table.upstream().copied(head + 1))
                                        : table)
                                .toList()),
                        origin.describedAt(),
                        false);
    }

    /** Frees the copies that have been neither in the ledger nor in a plan for this long. */
    void forgetUnused(Duration patience) throws InterruptedException {
        tidiedAtNanos = System.nanoTime();
        Set<Long> unused = new HashSet<>(log.standing().widestRows().keySet());
        ledger.tables().forEach(table -> unused.remove(table.id()));
        Catalog catalog = bench.catalog().latest();
        unused.removeIf(id -> catalog.table(id).isPresent());
        unusedSinceNanos.keySet().retainAll(unused);
        for (long id : unused) {
            if (tidiedAtNanos - unusedSinceNanos.computeIfAbsent(id, _ -> tidiedAtNanos) >= patience.toNanos()
                    && catalog.runningViews().stream()
                            .noneMatch(view -> view.plan().reads(id))) {
                LOG.info("Freeing an unused copy of source {}", bench.source().name());
                log.append(new Command.Forget(id));
            }
        }
    }

    private @Nullable String doubtOf(Followed known, Layout.Table since, Layout.Table now) {
        if (now.equals(known.published())) {
            return null;
        }
        if (copies.isExposed(known.id())) {
            return "it was altered as it was being copied";
        }
        String doubt = Evidence.doubt(known.published(), now, this::isEmpty);
        // A partition that was found empty before has had its rows from the stream since.
        return doubt != null || since.equals(known.published()) ? doubt : Evidence.doubt(since, now, _ -> true);
    }

    /** The answer needs a lock, which is not worth waiting for. */
    private boolean isEmpty(long leaf) {
        try {
            return control.one(
                    "SET LOCAL lock_timeout = '100ms'; SELECT pg_relation_size(" + leaf + "::oid) = 0",
                    row -> row.getBoolean(1));
        } catch (SQLException e) {
            return false;
        }
    }

    private boolean record(Ledger next, long describedAt, boolean mendsMisfit) throws Stall, InterruptedException {
        log.define(next.definitions());
        Origin later = origin.described(describedAt, next.encode());
        log.append(mendsMisfit ? new Command.Resume(later) : new Command.Follow(later));
        if (log.flush().invalid() != null) {
            return false;
        }
        origin = later;
        ledger = next;
        agreed = null;
        resume();
        return true;
    }
}
