package io.freshet.bench.scenario;

import io.freshet.bench.drive.BatchFiles;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.BigStatement;
import io.freshet.bench.drive.BigWriter;
import io.freshet.bench.drive.Bystanders;
import io.freshet.bench.drive.Run;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Durations;
import io.freshet.bench.measure.Heaps;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.measure.Worst;
import io.freshet.bench.profile.Profile;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Plays a {@link BigPlan} under the load, and times everything that goes on beside each statement. */
public final class BigScript {
    private static final int CALM_BEFORE = 2;
    private static final int BYSTANDERS_BEFORE = 3;

    /** Standbys, merges and sorts go on after the views have the rows, and what they cost counts. */
    private static final int CALM_AFTER = 15;

    private static final int SECONDS_DOWN = 4;
    private static final List<String> BUSY_ROLES = List.of("gateway", "replica", "source", "store", "worker");

    private final Stage stage;
    private final Run run;
    private final Meters meters;
    private final BigPlan plan;
    private final Profile profile;

    private BigScript(Stage stage, Run run, BigPlan plan, Profile profile) {
        this.stage = stage;
        this.run = run;
        this.meters = run.meters();
        this.plan = plan;
        this.profile = profile;
    }

    public static List<BigFigures> play(Stage stage, Run run, BigPlan plan, BatchFiles files, Profile profile)
            throws SQLException, IOException {
        BigScript script = new BigScript(stage, run, plan, profile);
        List<BigFigures> figures = new ArrayList<>();
        try (BigWriter writer = new BigWriter(run, stage.writers(), stage.gateways(), files, plan.rows())) {
            for (BigStatement statement : plan.statements()) {
                figures.add(script.play(writer, statement, plan.blowAt(figures.size())));
            }
        }
        return figures;
    }

    private BigFigures play(BigWriter writer, BigStatement statement, BigPlan.@Nullable Blow blow)
            throws SQLException, IOException {
        stage.waitSeconds(CALM_BEFORE);
        Heaps heaps = new Heaps();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heaps").daemon().factory())) {
            var _ = timer.scheduleAtFixedRate(stage.supervisor().watched(() -> sample(heaps)), 0, 1, TimeUnit.SECONDS);
            Bystanders bystanders = new Bystanders(run, stage.writers(), stage.gateways(), stage.traffic(), writer);
            stage.waitSeconds(BYSTANDERS_BEFORE);
            String victim = blow == null ? null : victimOf(blow);
            Arrivals arrivals = new Arrivals(stage, meters, profile);
            bystanders.forgetTimes();
            var _ = meters.takeWorst();

            stage.note(statement.name() + " of " + plan.rows() + " shipments begins");
            profile.begin("The " + statement.name() + ", until its answer", "While it ran");
            long began = Clock.now();
            CompletableFuture<Long> struck = blow == null ? null : strikeLater(writer, victim, began);
            Optional<BigWriter.Saved> saved = writer.send(statement);
            long ended = Clock.now();
            profile.begin(
                    "The " + statement.name() + ", from its answer",
                    saved.isPresent() ? "Until 90% of the views had it" : "Afterwards");
            Worst before = meters.takeWorst();
            stage.note("the " + statement.name() + (saved.isPresent() ? " is acknowledged" : " is aborted"));

            Durations views = new Durations();
            saved.ifPresent(commit -> arrivals.await(commit.position(), ended, views));
            SequencedMap<String, Durations.Summary> commits = bystanders.finish();
            saved.ifPresent(commit -> writer.record(statement, commit));
            String blowDealt = struck == null ? null : describe(victim, struck.join(), began, ended, saved.isPresent());
            stage.waitSeconds(CALM_AFTER);
            profile.pause();
            return new BigFigures(
                    statement.name(),
                    plan.rows(),
                    saved.isPresent(),
                    Clock.seconds(ended - began),
                    blowDealt,
                    before,
                    meters.takeWorst(),
                    views.summary(),
                    commits,
                    heaps.byRole());
        }
    }

    private void sample(Heaps heaps) {
        heaps.sample(stage.cluster().heaps().stream()
                .filter(use -> BUSY_ROLES.contains(use.role()))
                .toList());
    }

    private @Nullable String victimOf(BigPlan.Blow blow) {
        return switch (blow) {
            case ABORT -> null;
            case HOLDER -> Scripts.holder(stage).name();
            case STANDBY -> Scripts.standby(stage);
            case SHARD -> Scripts.find(stage, "store", Cluster.Member::leader).name();
            case GATEWAY -> stage.cluster().gateways().sequencedKeySet().getLast();
        };
    }

    /** Kills the victim, or with none cancels the statement. Once a victim is back, the result is the time of the blow. */
    private CompletableFuture<Long> strikeLater(BigWriter writer, @Nullable String victim, long began) {
        return CompletableFuture.supplyAsync(
                () -> {
                    stage.supervisor().sleep(plan.blowAfter().minusNanos(Clock.now() - began));
                    long now = Clock.now();
                    try {
                        if (victim == null) {
                            stage.note("the statement is cancelled");
                            writer.cancel();
                        } else {
                            Scripts.expectFailure(stage, victim);
                            stage.note(victim + " is killed");
                            stage.cluster().kill(victim, SECONDS_DOWN);
                        }
                    } catch (IOException | SQLException e) {
                        throw BenchException.of(e);
                    }
                    return now;
                },
                Thread.ofPlatform().name("blow").daemon()::start);
    }

    private static String describe(@Nullable String victim, long struck, long began, long ended, boolean committed) {
        boolean wasLate = victim == null ? committed : struck > ended;
        return (victim == null ? "cancelled" : victim + " killed") + " at " + Clock.seconds(struck - began) + " s"
                + (wasLate ? ", which was TOO LATE" : "");
    }
}
