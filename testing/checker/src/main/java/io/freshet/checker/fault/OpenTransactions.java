package io.freshet.checker.fault;

import io.freshet.checker.client.Warehouse;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Fault.Aftermath;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The faults around a {@link Warehouse}. They wait for its transactions, so they can't be played by the clock. */
final class OpenTransactions {
    /** Enough for each big writer to end transactions in every way. */
    private static final int OUTCOMES = 18;

    private static final int OUTCOMES_AFTER_A_BLOW = 4;
    private static final Duration LIMIT = Duration.ofMinutes(5);

    private OpenTransactions() {}

    /** No node fails. */
    static Aftermath alone(Stage stage, boolean hasDdl) {
        String source = stage.anyOf(View.SOURCES);
        Optional<Warehouse> begun = begin(stage, source, hasDdl);
        begun.ifPresent(warehouse -> await(stage, () -> outcomes(warehouse) >= OUTCOMES && warehouse.bigAborts() > 0));
        return end(stage, begun, source, Limits.ONE_NODE);
    }

    /** A worker that is struck is the holder of the warehouse's views, or their standby. */
    static Aftermath struck(Stage stage, Blow blow, Node picked, String source, Limits usual) throws IOException {
        Optional<Warehouse> begun = begin(stage, source, stage.random().nextBoolean());
        if (begun.isPresent()) {
            Warehouse warehouse = begun.get();
            await(stage, () -> warehouse.bigCommits() >= 2);
            List<String> workers = stage.cluster().status().workersOf(warehouse.view());
            List<Node> busy = stage.status().nodes(node -> workers.contains(node.name()));
            Node node = picked.role().equals("worker") && blow != Blow.OLD_COPY && !busy.isEmpty()
                    ? stage.anyOf(busy)
                    : picked;
            Pause.millis(stage.random().nextInt(3000));
            await(stage, warehouse::isOpen);
            blow.deal(stage, node);
            int before = outcomes(warehouse);
            await(stage, () -> outcomes(warehouse) >= before + OUTCOMES_AFTER_A_BLOW);
        }
        return end(stage, begun, source, usual);
    }

    private static Optional<Warehouse> begin(Stage stage, String source, boolean hasDdl) {
        if (stage.setting().isByClock()) {
            stage.notDealt("a transaction is too short to be struck by the clock");
            return Optional.empty();
        }
        stage.say("big transactions in " + source + (hasDdl ? ", with DDL" : ""));
        return stage.begin(
                clients -> new Warehouse(clients, source, hasDdl, stage.random().split()));
    }

    private static Aftermath end(Stage stage, Optional<Warehouse> begun, String source, Limits usual) {
        begun.ifPresent(Warehouse::stop);
        return new Aftermath(
                usual.and(new Limits(List.of(source), List.of(source), List.of())),
                () -> begun.ifPresent(stage::finish));
    }

    private static int outcomes(Warehouse warehouse) {
        return warehouse.bigCommits() + warehouse.bigAborts();
    }

    private static void await(Stage stage, BooleanSupplier condition) {
        Instant end = Instant.now().plus(LIMIT);
        while (!condition.getAsBoolean()) {
            if (Instant.now().isAfter(end)) {
                stage.setting()
                        .verdict()
                        .broken(Promise.RECOVERS, "the big transactions have stood still for " + LIMIT);
                return;
            }
            Pause.millis(5);
        }
    }
}
