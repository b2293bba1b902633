package io.freshet.checker;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.fault.Fault;
import io.freshet.checker.fault.Faults;
import io.freshet.checker.fault.Stage;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.measure.Waits;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** Plays one fault at a time on a whole cluster, and measures from the blow until the cluster is whole again. */
final class Director implements Programme.Player {
    private final Inspector inspector;
    private final Audit audit;
    private final Context context;
    private final Verdict verdict;
    private final Stage.Setting setting;
    private final boolean isTimed;

    Director(Inspector inspector, Audit audit, Stage.Setting setting, boolean isTimed) {
        this.inspector = inspector;
        this.audit = audit;
        this.context = audit.context();
        this.verdict = context.verdict();
        this.setting = setting;
        this.isTimed = isTimed;
    }

    @Override
    public boolean play(String name, Status status, SplittableRandom random) throws IOException {
        Meter meter = context.meter();
        meter.takeReasons();
        Waits waits = meter.open();
        // The waits are open, so whatever an election costs the clients counts against this fault's limits.
        Optional<Status> led = inspector.awaitLeaders(status);
        if (led.isEmpty()) {
            meter.close(waits);
            verdict.tally().leaveOut(name);
            return false;
        }
        Fault.Aftermath aftermath = Faults.named(name).play(new Stage(setting, led.get(), context, random));
        Recovery recovery = Recovery.await(
                aftermath,
                waits,
                context,
                inspector,
                () -> verdict.check(Promise.RECOVERS, audit.awaitCurrent(), () -> "clients are still waiting")
                        && setting.sinks().awaitCurrent(context));
        if (isTimed) {
            recovery.checkTimes(verdict);
        }
        if (recovery.limits().isStall()) {
            recovery.reasons()
                    .forEach((route, given) -> verdict.announce("  " + route + " said, for one: "
                            + given.stream().findAny().orElse("")));
        }
        Map<Promise, Long> broken = verdict.takeRecent();
        verdict.announce("RESULT %s %s whole_ms=%d %s"
                .formatted(
                        name,
                        recovery.figures()
                                + (setting.sinks().isEmpty()
                                        ? ""
                                        : " sink_ms="
                                                + waits.worst(Wait.Kind.SINK).toMillis()),
                        recovery.untilWhole().toMillis(),
                        outcome(verdict.tally().end(name), broken)));
        return recovery.succeeded();
    }

    private String outcome(boolean isDealt, Map<Promise, Long> broken) {
        if (!broken.isEmpty()) {
            return (isDealt ? "" : "NOT DEALT, ") + "BROKEN " + broken;
        }
        if (!isDealt) {
            return "NOT DEALT";
        }
        return isTimed ? "ok" : "ok, times not judged";
    }
}
