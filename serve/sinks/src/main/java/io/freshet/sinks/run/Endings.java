package io.freshet.sinks.run;

import io.freshet.catalog.SinkDef;
import io.freshet.controller.client.ControllerClient;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import io.freshet.sinks.run.LastCommits.Account;
import io.freshet.sinks.run.LastCommits.Question;
import io.freshet.sinks.run.LastCommits.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Makes sure that a sink which was stopped or dropped writes no more: by fencing its target, or else by asking every gateway. */
public final class Endings {

    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    /** So long after a run has ended, its target begins no commit of it. */
    private static final Duration LAST_COMMIT = CatalogLease.TERM.plus(Permit.GRACE);

    /** What is known of a sink's last commit. */
    public enum Ending {
        /** The target takes no more. */
        RELEASED,
        /** The target could not be told, but none is on its way. */
        QUIET,
        IN_DOUBT
    }

    /** A run of another role, and the sink whose login looks for its last commit. */
    private record Watch(SinkDef run, SinkDef witness) {}

    private final Env loop;
    private final ControllerClient controller;
    private final Targets targets;
    private final LastCommits commits;
    private final Map<String, CallClient<Question, Account>> gateways = new HashMap<>();
    private final UnfinishedRuns unfinished;
    private final Set<Watch> watches = new HashSet<>();

    public Endings(Env loop, ControllerClient controller, Targets targets) {
        this.loop = loop;
        this.controller = controller;
        this.targets = targets;
        this.commits = new LastCommits(loop);
        this.unfinished = new UnfinishedRuns(loop, controller);
    }

    public UnfinishedRuns unfinished() {
        return unfinished;
    }

    /** For one of the {@link #unfinished} runs, or a stopped sink that has been dropped. Any thread may call it, and it answers on the sinks' loop. */
    public void await(SinkDef run, Consumer<Ending> then) {
        loop.execute(() -> attempt(run, loop.nanoTime(), then));
    }

    LastCommits commits() {
        return commits;
    }

    /** Releases the target of a run that has ended, and gives the failure if it can't. */
    void release(SinkDef run, Consumer<Optional<TargetException>> then) {
        loop.<Optional<TargetException>>offload(() -> failureOfRelease(run), failure -> {
            if (failure.isPresent()) {
                then.accept(failure);
            } else {
                onFenced(run, run.epoch(), () -> then.accept(failure));
            }
        });
    }

    /** A claim or a release by this sink has succeeded, so the runs on its target up to an epoch are over, or soon will be. */
    void onFenced(SinkDef sink, long lastEpoch, Runnable then) {
        unfinished
                .all()
                .filter(run -> run.epoch() <= lastEpoch && run.sharesTargetWith(sink) && !run.sharesProgressWith(sink))
                .map(run -> new Watch(run, sink))
                .filter(watches::add)
                .forEach(watch -> lookAfter(LAST_COMMIT, watch));
        unfinished.remove(run -> run.epoch() <= lastEpoch && run.sharesProgressWith(sink), then);
    }

    /** A failure ends the watch, and the witness's next claim begins another. */
    private void lookAfter(Duration pause, Watch watch) {
        loop.schedule(
                pause,
                () -> loop.<Optional<Boolean>>offload(() -> othersAreWriting(watch.witness()), found -> {
                    if (found.isEmpty()) {
                        watches.remove(watch);
                    } else if (found.get()) {
                        lookAfter(PAUSE, watch);
                    } else {
                        unfinished.remove(watch.run()::equals, () -> watches.remove(watch));
                    }
                }));
    }

    private Optional<Boolean> othersAreWriting(SinkDef witness) {
        try {
            return Optional.of(targets.hasUnfencedWriter(witness.destination(), CatalogLease.TERM));
        } catch (TargetException | RuntimeException _) {
            return Optional.empty();
        }
    }

    private Optional<TargetException> failureOfRelease(SinkDef run) {
        try {
            Holder released = Holder.of(loop.config(), run, Holder.RELEASED);
            if (!run.isStopped()) {
                targets.release(run.destination(), released, CatalogLease.TERM);
            }
            if (controller.catalog().sink(run.id()).isEmpty()) {
                targets.leave(run.destination(), released, CatalogLease.TERM);
            }
            return Optional.empty();
        } catch (TargetException e) {
            return Optional.of(e);
        } catch (RuntimeException e) {
            return Optional.of(TargetException.refusal(e.toString()));
        }
    }

    private void attempt(SinkDef run, long endedAt, Consumer<Ending> then) {
        release(run, failure -> {
            if (failure.isEmpty()) {
                then.accept(Ending.RELEASED);
                return;
            }
            if (run.isStopped()) {
                rememberGuard(run, () -> then.accept(Ending.QUIET));
                return;
            }
            Duration left = LAST_COMMIT.minusNanos(loop.nanoTime() - endedAt);
            loop.schedule(
                    left.isNegative() ? Duration.ZERO : left,
                    () -> askIfQuiet(run, failure.get(), isQuiet -> {
                        if (isQuiet) {
                            rememberGuard(run, () -> unfinished.remove(run::equals, () -> then.accept(Ending.QUIET)));
                        } else if (unfinished.all().noneMatch(run::equals)) {
                            // Another gateway has reached the target, or a later sink has, with its own login.
                            then.accept(Ending.RELEASED);
                        } else if (loop.nanoTime() - endedAt > PATIENCE.toNanos()) {
                            then.accept(Ending.IN_DOUBT);
                        } else {
                            loop.schedule(PAUSE, () -> attempt(run, endedAt, then));
                        }
                    }));
        });
    }

    /** A dropped sink's trigger has yet to be removed, perhaps by a gateway that starts later. */
    private void rememberGuard(SinkDef run, Runnable then) {
        if (run.destination() instanceof SinkDef.Table
                && controller.catalog().sink(run.id()).isEmpty()) {
            unfinished.addStopped(run, then);
        } else {
            then.run();
        }
    }

    private void askIfQuiet(SinkDef run, TargetException failure, Consumer<Boolean> then) {

        // A server that is down has no commit under way, and refuses one that comes after its grace.
        boolean hasDeadline =
                run.destination() instanceof SinkDef.Table && failure.kind() == TargetException.Kind.UNREACHABLE;
        long runNanos = TimeUnit.MICROSECONDS.toNanos(loop.wallMicros() - run.epoch());
        List<String> names = loop.config().names(Role.GATEWAY);
        List<Optional<Account>> accounts = new ArrayList<>();
        for (String name : names) {
            gateways.computeIfAbsent(name, _ -> new CallClient<>(loop, name, LastCommits.PROTOCOL))
                    .call(new Question(run.id()), Permit.GRACE, outcome -> {
                        accounts.add(
                                outcome instanceof Outcome.Done<Account>(Account account)
                                        ? Optional.of(account)
                                        : Optional.empty());
                        if (accounts.size() == names.size()) {
                            then.accept(
                                    switch (Verdict.of(accounts, runNanos)) {
                                        case ALL_ANSWERED -> true;
                                        case UNANSWERED -> false;
                                        case FORGOTTEN -> hasDeadline;
                                    });
                        }
                    });
        }
    }
}
