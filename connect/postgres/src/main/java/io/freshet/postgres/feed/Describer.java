package io.freshet.postgres.feed;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.core.Check;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.ArrayList;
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
 * Keeps the {@link TableMapping} in step with the server's tables. Whatever has happened to one, the answer is the same: if the evidence
 * shows that the stream accounts for its rows it is altered to match, and if not it gets a new id, which has it copied afresh.
 */
final class Describer {
    private static final Logger LOG = LoggerFactory.getLogger(Describer.class);

    private final Workbench bench;
    private final Session control;
    private final Continuity continuity;
    private final Truncations truncations;
    private final Set<Long> altered = new HashSet<>();
    private Provenance origin;

    /** The one that capture has. */
    private Provenance reported;

    private TableMapping ledger;
    private volatile Map<Long, Followed> byId = Map.of();

    private volatile Set<Long> detaching = Set.of();

    /** The leaves that can have no {@link SpanningWrites}. */
    private volatile Set<Long> spared;

    /** Where the server stood once the decoder had the latest description, or 0 if capture has heard of that. */
    private long decodedAfter;

    /** The very object that the ledger was last found to agree with. */
    private @Nullable Layout agreed;

    Describer(
            Workbench bench,
            Session control,
            Continuity continuity,
            Truncations truncations,
            Origin logged,
            long head,
            Set<Long> spared) {
        this.spared = spared;
        this.bench = bench;
        this.control = control;
        this.continuity = continuity;
        this.truncations = truncations;
        this.origin = Provenance.of(logged);
        this.reported = origin;
        this.ledger = TableMapping.decode(Check.notNull(logged.tables(), "the ledger"));
        for (Followed table : ledger.tables()) {
            if (head < origin.describedAt()
                    && table.earlier() != null
                    && Evidence.needsTruncation(table.earlier(), table.published())) {
                truncations.expect(table.id(), origin.describedAt());
            }
        }
        decodeFor(origin.describedAt());
    }

    Provenance origin() {
        return origin;
    }

    TableMapping ledger() {
        return ledger;
    }

    /** Null unless this is the present copy of a table. Any thread may ask. */
    @Nullable
    Followed table(long id) {
        return byId.get(id);
    }

    /** Whether a copy of these leaves need not wait for their writers. Any thread may ask. */
    boolean spares(List<Long> leaves) {
        return spared.containsAll(leaves);
    }

    /** Whether a copy of these leaves must wait until a detachment has ended. Any thread may ask. */
    boolean holdsBack(List<Long> leaves) {
        return leaves.stream().anyMatch(detaching::contains);
    }

    /** Capture may have changed from when tables can be read. */
    @SuppressWarnings("ReferenceEquality") // This is asked for every batch, and the array is seldom a new one.
    void adopt(Origin logged) {
        if (logged.tables() != origin.ledger()) {
            origin = Provenance.of(logged);
            reported = origin;
            ledger = TableMapping.decode(Check.notNull(logged.tables(), "the ledger"));
        }
    }

    /** What capture has yet to hear of the tables. */
    Observation.@Nullable Described takeDescribed() {
        if (decodedAfter == 0) {
            return null;
        }
        Observation.Described described =
                new Observation.Described(origin.toOrigin(), Set.copyOf(altered), decodedAfter);
        reported = origin;
        altered.clear();
        decodedAfter = 0;
        return described;
    }

    /** The origin, if capture has yet to hear of it. */
    @Nullable
    Origin takeOrigin() {
        Origin news = origin.equals(reported) ? null : origin.toOrigin();
        reported = origin;
        return news;
    }

    @SuppressWarnings("ReferenceEquality") // Likewise.
    boolean agreesWith(Layout layout) {
        agreed = layout == agreed || layout.equals(ledger.layout()) ? layout : null;
        return agreed != null && !ledger.needsRepair();
    }

    /**
     * Takes the server's tables as they are now.
     *
     * @param raised for tables that the stream has given cause to copy afresh, by id, the reason
     * @param head how far the log has come
     */
    void follow(Layout layout, Map<Long, String> raised, long head) throws SQLException {
        long position = control.position();
        boolean caughtUp = head >= origin.describedAt();
        boolean repairs = ledger.needsRepair();
        Map<Long, String> doubts = new HashMap<>(raised);
        if (repairs) {
            SpanningWrites.mayHaveMissed(ledger)
                    .forEach(table -> doubts.put(table.id(), "an earlier release may have missed writes to it"));
        }
        detaching = SpanningWrites.detachingIn(layout);
        spared = SpanningWrites.sparedIn(layout, ledger.layout(), spared);
        Map<Long, Layout.Table> present =
                layout.tables().stream().collect(Collectors.toMap(Layout.Table::oid, table -> table));
        Map<Long, Layout.Table> kept = new HashMap<>();
        for (Followed known : ledger.tables()) {
            Layout.Table now = present.get(known.published().oid());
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
                source, ledger, TableNames.of(ledger, bench.host().catalog(), source.name()));
        Map<Long, Followed> before = ledger.tables().stream().collect(Collectors.toMap(Followed::id, table -> table));
        List<Followed> tables = new ArrayList<>();
        boolean partsChanged = false;
        for (Followed table : schema.follow(layout, position, each -> Optional.ofNullable(kept.get(each.oid())))) {
            Followed was = before.get(table.id());
            tables.add(was == null ? table.copiedAfter(position) : table.continuing(was));
            if (was != null
                    && !(was.published().equals(table.published())
                            && was.table().equals(table.table()))) {
                altered.add(table.id());
                partsChanged |= was.isByLeaf() && !tables.getLast().parts().equals(was.parts());
            }
        }
        TableMapping next = ledger.with(
                        OldTables.marked(tables, table -> !before.containsKey(table.id()), ledger.tables(), control))
                .remembering(schema.formerNames(tables))
                .losing(schema.lostAmong(tables));
        // Views will show this DDL, so a later run of the server must prove that it has it.
        if (partsChanged || next.revision() != ledger.revision()) {
            Upstream.Witness witness = continuity.witnessBy(position);
            next = next.after(new TableMapping.Alteration(position, witness.digest()), head)
                    .witnessed(witness, ledger.definitions());
        }
        ledger = repairs ? next.repaired() : next;
        origin = origin.described(position, ledger.encode());
        agreed = null;
        decodeFor(position);
        decodedAfter = control.position();
    }

    /** These tables may have been anything before the last description, which need not show that. */
    void noteAltered(Set<Long> oids) {
        ledger.tables().stream()
                .filter(table -> oids.contains(table.published().oid()))
                .forEach(table -> altered.add(table.id()));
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
    void moveTo(History later) throws SQLException {
        origin = origin.on(later).readFrom(control.startedAt(), bench.log().head());
    }

    /** Takes this origin, which differs from the present one only in what is known of the servers' runs. */
    void see(Provenance later) {
        origin = later;
    }

    private void decodeFor(long describedAt) {
        byId = ledger.tables().stream().collect(Collectors.toMap(Followed::id, table -> table));
        bench.outbox().decodeFor(new Outbox.Tables(ledger.tables(), describedAt));
    }

    private @Nullable String doubtOf(Followed known, Layout.Table since, Layout.Table now) {
        if (now.equals(known.published())) {
            return null;
        }
        String doubt = Evidence.doubt(known.published(), now, known.isByLeaf(), this::isEmpty);
        // A partition that was found empty before has had its rows from the stream since.
        return doubt != null || since.equals(known.published())
                ? doubt
                : Evidence.doubt(since, now, known.isByLeaf(), _ -> true);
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
}
