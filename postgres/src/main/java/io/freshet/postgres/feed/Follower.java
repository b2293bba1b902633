package io.freshet.postgres.feed;

import io.freshet.core.Check;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.postgres.decode.ChangeStream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.log.Command;
import io.freshet.postgres.log.Intake;
import io.freshet.postgres.log.Origin;
import io.freshet.postgres.log.Standing;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One try at following one server: from wherever the log stands, until something changes or breaks. */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    /** A catalog query can wait behind DDL. A server that has fallen silent is its lookout's to notice. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Workbench bench;
    private final SourceDef source;
    private final Sessions sessions;
    private final SourceDef.Server server;

    /** @param sessions the caller closes them */
    Follower(Workbench bench, Sessions sessions, SourceDef.Server server) {
        this.bench = bench;
        this.source = bench.source();
        this.sessions = sessions;
        this.server = server;
    }

    /** Returns why it ended. */
    String run(@Nullable String snapshotReason, Runnable beforeVerdicts)
            throws SQLException, Stall, InterruptedException {
        Session control = sessions.openForReplication(server, TIMEOUT);
        CatalogWatch watch = new CatalogWatch(control, source.publication());
        bench.leftOut().accept(watch.publication().problems());
        String reason = snapshotReason != null ? snapshotReason : gapTo(watch.publication());
        if (reason != null) {
            // No slot may be made for a source that has been dropped.
            bench.catalog().confirm();
        }
        List<Followed> tables = define(watch.publication().layout());
        if (reason != null) {
            LOG.info("Taking a snapshot of source {} from {}, because {}", source.name(), server, reason);
            new Snapshot(bench, sessions, server).take(control, watch, tables);
        }
        bench.catalog().addNew(tables);
        long head = bench.log().flush().head();
        bench.outbox().restart(head);
        Session reading = sessions.openForReplication(server, TIMEOUT);
        bench.slot().release(control);
        try (ChangeStream stream = new ChangeStream(
                reading,
                bench.slot(),
                source.publication(),
                tables,
                bench.outbox(),
                bench.env().disk(),
                bench.log()::standing)) {
            // A stream silently starts at its slot if that is ahead. Now that it has the slot, nobody else can move it.
            if (bench.slot().state(control).filter(state -> state.reaches(head)).isEmpty()) {
                return "its slot has moved";
            }
            LOG.info("Decoding source {} from {}, after position {}", source.name(), server, head);
            bench.progress().accept(Progress.streaming(server));
            return new Pump(bench, server, control, watch, beforeVerdicts).run(stream);
        }
    }

    private @Nullable String gapTo(Publication publication) {
        Standing log = bench.log().standing();
        Origin origin = Check.notNull(log.origin(), "the origin");
        return Schema.gapBetween(
                source, Layout.CODEC.decode(origin.layout()), publication, log.head() >= origin.describedAt());
    }

    private List<Followed> define(Layout layout) throws Stall, InterruptedException {
        List<TableDef> logged = bench.log().read(Intake::definitions);
        bench.catalog().dropGone(layout, known(logged));
        List<Followed> tables = Schema.follow(source, layout, known(logged));
        for (Followed each : tables) {
            if (!logged.contains(each.table())) {
                bench.log().append(new Command.Define(each.table()));
            }
        }
        return tables;
    }

    /** The log is the first to have an added column, and the catalog the first to lose a dropped one. */
    private Map<Long, TableDef> known(List<TableDef> logged) {
        Map<Long, TableDef> known = bench.catalog().tables();
        logged.forEach(table ->
                known.merge(table.id(), table, (one, other) -> one.revision() > other.revision() ? one : other));
        return known;
    }
}
