package io.freshet.checker;

import io.freshet.checker.client.Context;
import io.freshet.checker.client.PostgresCrowd;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.fault.Fault;
import io.freshet.checker.fault.Limits;
import io.freshet.checker.fault.PostgresFaults;
import io.freshet.checker.fault.Stage;
import io.freshet.checker.judge.Judge;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.measure.Waits;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Plays faults one at a time under a {@link PostgresCrowd}, and judges what it saw after each. */
record PostgresAudit(Context context, PostgresCrowd crowd, Stage.Setting setting, PostgresFaults faults) {
    /** Waits until every source takes writes, and every subscriber is fresh. */
    boolean awaitCurrent() {
        Frontier before = context.judge().acknowledged();
        boolean isCurrent = await(() -> {
            Frontier now = context.judge().acknowledged();
            Waits waits = context.meter().close(context.meter().open());
            return View.SOURCES.stream().allMatch(source -> now.at(source) > before.at(source))
                    && waits.worst(Wait.Kind.WRITE).compareTo(Limits.WRITE_OUTAGE) <= 0
                    && waits.worst(Wait.Kind.FRESHNESS).compareTo(Limits.FRESHNESS) <= 0
                    && waits.worst(Wait.Kind.RESUMED).compareTo(Limits.FRESHNESS) <= 0;
        });
        return context.verdict().check(Promise.RECOVERS, isCurrent, () -> "clients are still waiting");
    }

    /** Returns whether the cluster came back. */
    boolean play(String name, SplittableRandom random) throws IOException, SQLException {
        Verdict verdict = context.verdict();
        Meter meter = context.meter();
        Status status = setting.cluster().status();
        verdict.announce("FAULT " + name);
        meter.takeReasons();
        Waits waits = meter.open();
        Inspector inspector = new Inspector(setting.cluster(), verdict);
        // The waits are open, so whatever an election costs the clients counts against this fault's limits.
        Optional<Status> led = inspector.awaitLeaders(status);
        if (led.isEmpty()) {
            meter.close(waits);
            verdict.tally().leaveOut(name);
            return false;
        }
        Fault.Aftermath aftermath = faults.play(name, new Stage(setting, led.get(), context, random));
        Recovery recovery = Recovery.await(aftermath, waits, context, inspector, this::awaitCurrent);
        recovery.checkTimes(verdict);
        recovery.reasons().forEach((route, given) -> verdict.note(route + " said " + given));
        context.judge().catchUp();
        Map<Promise, Long> broken = verdict.takeRecent();
        verdict.announce("RESULT %s %s %s%s"
                .formatted(
                        name,
                        recovery.figures(),
                        verdict.tally().end(name) ? "dealt" : "NOT DEALT",
                        broken.isEmpty() ? "" : ", BROKEN " + broken));
        return recovery.succeeded();
    }

    /** Stops writing, and checks that every commit since these heads has reached every view and Freshet's log. */
    void finish(Frontier heads) throws SQLException, IOException {
        Judge judge = context.judge();
        Verdict verdict = context.verdict();
        crowd.stopWriting();
        verdict.check(Promise.SAVED_ONCE, await(crowd::isAllLogged), () -> "PostgreSQL lost an acknowledged commit");
        Frontier last = judge.acknowledged();
        verdict.check(Promise.SAVED_ONCE, await(() -> crowd.hasReached(last)), () -> "a view never reached " + last);
        crowd.stopWatching();
        Frontier end = judge.published();
        verdict.check(
                Promise.POSITIONS,
                await(() -> View.SOURCES.stream().allMatch(s -> judge.ledger(s).readUpTo() >= end.at(s))),
                () -> "PostgreSQL's logs never reached " + end);
        judge.conclude();
        crowd.compareLogs(heads, last);
    }

    private static boolean await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + Audit.PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) {
                return false;
            }
            Pause.millis(50);
        }
        return true;
    }
}
