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
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects, starts a snapshot if the log can't be continued, and then hands what it hears to a {@link Pump}. */
final class Opening {
    private static final Logger LOG = LoggerFactory.getLogger(Opening.class);

    private final Try attempt;
    private final Connector.Link link;
    private final Connection connection;
    private @Nullable Pump pump;

    Opening(Try attempt, Connector.Link link) {
        this.attempt = attempt;
        this.link = link;
        this.connection = link.connect(
                attempt.log.standing(),
                observation -> attempt.env.execute(attempt.guarded(() -> observe(observation))));
        attempt.whenClosed(connection::close);
    }

    private void observe(Observation observation) {
        switch (observation) {
            case Observation.Opened opened -> attempt.owner.onOpened(() -> startPump(opened.mended()));
            case Observation.Lost(String reason) -> attempt.owner.onOpened(() -> restart(reason));
            case Observation.Restarted(long position, Origin origin) -> beginSnapshot(position, origin);
            case Observation.Batch batch -> Check.notNull(pump, "the pump").onBatch(batch);
            case Observation.Answer answer -> Check.notNull(pump, "the pump").onAnswer(answer);
            case Observation.Ended(Stall stall) -> attempt.end(stall);
        }
    }

    private void startPump(Observation.@Nullable Described mended) {
        pump = new Pump(attempt, link, connection);
        pump.start(mended);
    }

    private void restart(String reason) {
        if (!attempt.endIfFull()) {
            attempt.await(attempt.catalog.confirm(), catalog -> {
                Standing log = attempt.log.standing();
                LOG.info(
                        "Taking a snapshot of source {} from {}, because {}",
                        attempt.source.name(),
                        link.servers().decoding(),
                        reason);
                attempt.owner.show(Progress.awaitingSnapshot(kindOfSnapshot()));
                connection.restart(
                        catalog, Math.max(attempt.catalog.shown(), log.head()), attempt.catalog.isAheadOf(log, link));
            });
        }
    }

    /** A table that views have read is copied beside itself, so that they take only the difference. Any other starts empty. */
    private void beginSnapshot(long position, Origin origin) {
        Description tables = link.describe(origin).orElseThrow();
        if (attempt.log.standing().origin() != null) {
            attempt.append(new Command.Invalidate("a snapshot was begun"));
        }
        Map<Long, TableDef> logged =
                attempt.log.definitions().stream().collect(Collectors.toMap(TableDef::id, table -> table));
        Map<Long, List<Part>> parts = tables.parts();
        if (attempt.catalog.isAheadOf(attempt.log.standing(), link)) {
            // Views hold rows that these never had, so none may read on in them.
            attempt.log.tableIds().stream()
                    .filter(id -> !parts.containsKey(id))
                    .forEach(id -> attempt.append(new Command.Forget(id)));
        }
        List<PartCopy> copies = new ArrayList<>();
        for (TableDef table : tables.definitions()) {
            boolean beside = table.copiedAt() != Upstream.COPYING;
            if (!beside && logged.remove(table.id()) != null) {
                attempt.append(new Command.Forget(table.id()));
            }
            if (!table.equals(logged.get(table.id()))) {
                attempt.append(new Command.Define(table));
            }
            Stream.concat(Stream.of(PartCopy.FENCE), parts.getOrDefault(table.id(), List.of()).stream())
                    .forEach(part -> copies.add(PartCopy.start(
                            attempt.env.random(), table.id(), part, beside, beside, origin.describedAt())));
        }
        attempt.append(
                new Command.Restart(position, new Revision(origin, kindOfSnapshot(), position, copies, List.of())));
        attempt.whenApplied(() -> startPump(null));
    }

    private Revision.Snapshot kindOfSnapshot() {
        Origin before = attempt.log.standing().origin();
        if (before == null || attempt.log.snapshot() == Revision.Snapshot.FIRST) {
            return Revision.Snapshot.FIRST;
        }
        return before.resyncs() != attempt.source.resyncs() || attempt.log.snapshot() == Revision.Snapshot.ASKED
                ? Revision.Snapshot.ASKED
                : Revision.Snapshot.NEEDED;
    }
}
