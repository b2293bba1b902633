package io.freshet.postgres.feed;

import io.freshet.core.Check;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.ChangeStream;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.log.Command;
import io.freshet.postgres.log.Origin;
import io.freshet.postgres.log.Standing;
import io.freshet.postgres.log.Timeline;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves decoded changes into the log. After a batch has been decoded and before it is appended, its server is asked for
 * its timeline and its catalog. So the log never takes a commit of another history, nor passes DDL that it has not
 * dealt with, and a verdict is never given for a primary that had been deposed.
 */
final class Pump {
    private static final Duration PATIENCE = Duration.ofMillis(100);
    private static final Duration RECENTLY = Duration.ofSeconds(1);
    private static final Duration OTHERS_PATIENCE = Duration.ofMillis(50);

    private final Workbench bench;
    private final SourceDef.Server server;
    private final Session control;
    private final CatalogWatch watch;
    private final Runnable beforeVerdicts;
    private Origin origin;
    private long appended;
    private long witnessed;
    /** Where another server stood a while ago. */
    private @Nullable Sighting rival;

    Pump(Workbench bench, SourceDef.Server server, Session control, CatalogWatch watch, Runnable beforeVerdicts) {
        this.bench = bench;
        this.server = server;
        this.control = control;
        this.watch = watch;
        this.beforeVerdicts = beforeVerdicts;
        this.origin = Check.notNull(bench.log().standing().origin(), "the origin");
        this.appended = bench.log().standing().head();
    }

    /** Returns when the source must be looked at afresh, with the reason. */
    String run(ChangeStream stream) throws SQLException, Stall, InterruptedException {
        follow();
        String end = null;
        while (end == null) {
            Outbox.Batch batch = bench.outbox().take(PATIENCE);
            stream.check();
            bench.checkRoom();
            if (!batch.items().isEmpty() || batch.ticket() > witnessed) {
                end = pass(batch);
            }
            end = end != null ? end : reasonToLeave();
        }
        return end;
    }

    private @Nullable String pass(Outbox.Batch batch) throws SQLException, InterruptedException {
        Layout before = watch.publication().layout();
        if (watch.refresh()) {
            boolean alike = Schema.decodesAlike(
                    bench.source(), before, watch.publication().layout());
            if (!alike || Schema.gapBetween(bench.source(), before, watch.publication(), true) != null) {
                return "its tables were altered";
            }
            follow();
        }
        bench.leftOut().accept(watch.publication().problems());
        if (!continuesHistory(control.timeline(), batch)) {
            return "its history has forked";
        }
        for (Outbox.Item item : batch.items()) {
            switch (item) {
                case Outbox.Ready(Command command) -> bench.log().append(command);
                case Outbox.Truncation(long tableId) -> bench.log().sweep(tableId, false);
            }
        }
        appended = batch.upto();
        witnessed = batch.ticket();
        bench.log().post(log -> {
            beforeVerdicts.run();
            log.witnessed(batch.ticket());
        });
        return null;
    }

    /** Records the layout that the changes from now on are read by. */
    private void follow() throws SQLException, InterruptedException {
        if (!Layout.CODEC.decode(origin.layout()).equals(watch.publication().layout())) {
            long position = control.position();
            origin = new Origin(
                    origin.timeline(),
                    origin.resyncs(),
                    Layout.CODEC.encode(watch.publication().layout()),
                    position);
            bench.log().append(new Command.Follow(origin));
        }
    }

    private boolean continuesHistory(Timeline now, Outbox.Batch batch) throws SQLException, InterruptedException {
        if (!now.equals(origin.timeline())) {
            if (!now.isAfter(origin.timeline())
                    || Lookout.forks(control, now)
                                    .getOrDefault(origin.timeline().number(), -1L)
                            < appended) {
                return false;
            }
            origin = origin.on(now);
            bench.log().append(new Command.Follow(origin));
        }
        if (batch.ticket() > witnessed) {
            // Another standby may be the one that is promoted.
            List<Sighting> others = bench.servers().within(RECENTLY).answering().stream()
                    .filter(seen -> seen.standby() && !seen.server().equals(server))
                    .toList();
            bench.servers().askAgain(others, OTHERS_PATIENCE);
        }
        return bench.servers().within(RECENTLY).survives(now, batch.upto());
    }

    private @Nullable String reasonToLeave() {
        Standing log = bench.log().standing();
        if (log.invalid() != null) {
            return log.invalid();
        }
        Survey survey = bench.servers().within(RECENTLY);
        if (!survey.survives(origin.timeline(), appended)) {
            return "its history has forked";
        }
        Sighting own = survey.answering().stream()
                .filter(seen -> seen.server().equals(server))
                .findFirst()
                .orElse(null);
        if (own != null && !own.standby() && own.takesAnyStandby()) {
            return own + " would take Freshet for a synchronous standby";
        }
        Sighting best = survey.withSlot(log.head())
                .filter(seen -> seen.standby() && !seen.server().equals(server))
                .findFirst()
                .orElse(null);
        if (best == null) {
            rival = null;
            return null;
        }
        if (own == null || !own.standby()) {
            return best.position() >= Math.max(log.head(), origin.describedAt()) ? best + " can take over" : null;
        }
        if (rival == null || own.position() >= rival.position()) {
            rival = best;
        }
        return own.position() < rival.position() && own.atNanos() - rival.atNanos() >= RECENTLY.toNanos()
                ? best + " is ahead"
                : null;
    }
}
