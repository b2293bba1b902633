package io.freshet.checker.fault;

import io.freshet.checker.client.Alterer;
import io.freshet.checker.client.BulkLoader;
import io.freshet.checker.client.Context;
import io.freshet.checker.client.Errand;
import io.freshet.checker.client.Registrar;
import io.freshet.checker.client.Replacer;
import io.freshet.checker.client.Scaffolder;
import io.freshet.checker.client.StreamedLoader;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A blow to one node, perhaps in the middle of something. */
record NodeFault(Blow blow, Target target, During during) implements Fault {
    private static final int BULK_ROWS = 1_000_000;

    /** What the cluster is in the middle of. */
    enum During {
        NOTHING,
        BIG_TRANSACTION,
        STREAMED_STEP,
        OPEN_TRANSACTIONS,
        FILL,
        DDL,
        GRANTS,
        REPLACE,
        ALTER,
        CHECKPOINT,
        COMPACTION,
        TAKEOVER;

        boolean isAmbush() {
            return this == CHECKPOINT || this == COMPACTION;
        }
    }

    @Override
    public Aftermath play(Stage stage) throws IOException {
        Node node = target.pick(stage);
        if (!during.isAmbush()) {
            blow.prepare(stage, node);
        }
        Limits usual = target == Target.WORKER ? stage.withoutWorker() : Limits.ONE_NODE;
        return switch (during) {
            case NOTHING -> {
                blow.deal(stage, node);
                yield Aftermath.of(usual);
            }
            case BIG_TRANSACTION -> {
                String source = sourceOf(stage, node);
                boolean isAtCommit = stage.random().nextBoolean();
                yield interrupt(
                        stage,
                        node,
                        clients -> new BulkLoader(clients, source, BULK_ROWS, isAtCommit),
                        usual.and(new Limits(List.of(source), List.of(source), List.of())));
            }
            case STREAMED_STEP -> duringStreamedStep(stage, node, usual);
            case OPEN_TRANSACTIONS -> OpenTransactions.struck(stage, blow, node, sourceOf(stage, node), usual);
            case FILL, DDL -> {
                boolean isHeavy = during == During.FILL && stage.setting().hasLumen();
                yield interrupt(stage, node, clients -> new Scaffolder(clients, isHeavy), usual);
            }
            case GRANTS -> interrupt(stage, node, Registrar::new, usual);
            case REPLACE -> interrupt(stage, node, Replacer::new, usual);
            case ALTER -> {
                String source = sourceOf(stage, node);
                yield interrupt(stage, node, clients -> new Alterer(clients, source), usual);
            }
            case CHECKPOINT, COMPACTION -> {
                Ambush.valueOf(during.name()).strike(stage, blow, target, node);
                yield Aftermath.of(usual);
            }
            case TAKEOVER -> duringTakeover(stage, node);
        };
    }

    /** Long enough for the fault and the repair. */
    int seconds() {
        boolean isSlowToReturn = blow != Blow.PAUSE
                && blow != Blow.ISOLATE
                && (target == Target.STORE_LEADER || target == Target.STORE_FOLLOWER);
        int wait = during.isAmbush() ? Ambush.WAIT_SECONDS : 0;
        return wait
                + (during == During.NOTHING || during.isAmbush() ? 22 : 35)
                + (blow.damagesFiles() ? 5 : 0)
                + (isSlowToReturn ? 10 : 0);
    }

    private static String sourceOf(Stage stage, Node node) {
        return node.source().isEmpty() ? stage.anyOf(View.SOURCES) : node.source();
    }

    private Aftermath interrupt(Stage stage, Node node, Function<Context, Errand> newErrand, Limits limits)
            throws IOException {
        Optional<Errand> errand = stage.begin(newErrand);
        if (stage.setting().isByClock()) {
            Pause.millis(
                    switch (during) {
                        case BIG_TRANSACTION -> stage.random().nextInt(1000, 4000);
                        case REPLACE -> 5000;
                        case GRANTS -> 1500;
                        default -> 100;
                    });
        } else {
            errand.ifPresent(Errand::awaitMidway);
        }
        // A replacement takes seconds, and the blow should fall in any part of one.
        Pause.millis(stage.random().nextInt(during == During.REPLACE ? 4000 : 300));
        if (during == During.FILL) {
            errand.ifPresent(Errand::stop);
        }
        blow.deal(stage, node);
        errand.ifPresent(Errand::stop);
        return new Aftermath(limits, () -> errand.ifPresent(stage::finish));
    }

    private Aftermath duringStreamedStep(Stage stage, Node picked, Limits usual) throws IOException {
        String source = sourceOf(stage, picked);
        Optional<StreamedLoader> begun = stage.setting().isByClock()
                ? Optional.empty()
                : stage.begin(clients -> new StreamedLoader(clients, source));
        if (begun.isEmpty()) {
            stage.notDealt("a step is too short to be struck by the clock");
            return Aftermath.of(usual);
        }
        StreamedLoader loader = begun.get();
        String view = loader.awaitReady();
        List<String> holders = stage.cluster().status().workersOf(view);
        Node node = target != Target.WORKER || blow == Blow.OLD_COPY
                ? picked
                : target.all(stage).stream()
                        .filter(worker -> holders.indexOf(worker.name()) == 0)
                        .findAny()
                        .orElse(picked);
        loader.goOn();
        loader.awaitMidway();
        if (!loader.isMidStep()) {
            stage.notDealt("no step was being streamed");
        }
        blow.deal(stage, node);
        return new Aftermath(
                usual.and(new Limits(List.of(source), List.of(source), List.of())), () -> stage.finish(loader));
    }

    /** Kills a lease's holder, and deals the blow while its standby takes over. */
    private Aftermath duringTakeover(Stage stage, Node node) throws IOException {
        Node holder = Target.WORKER.pick(stage);
        if (holder.equals(node)) {
            holder = stage.anyOf(stage.status().nodes(other -> other.role().equals("worker") && !other.equals(node)));
        }
        stage.strike("kill", List.of(holder));
        stage.cluster().kill(List.of(holder));
        Pause.millis(stage.random().nextInt(600));
        blow.deal(stage, node);
        stage.cluster().start(holder);
        return Aftermath.of(Limits.NONE);
    }
}
