package io.freshet.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.Restore;
import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.Watch;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Link;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A catalog is never encoded whole. */
class BigCatalogTest {
    private static final int DEFINITION_BYTES = 600_000;

    private final List<CatalogChange> changes = new ArrayList<>();

    BigCatalogTest() {
        changes.add(new CatalogChange.CreateTable(Definitions.table(1)));
        for (int id = 10; id < 20; id++) {
            changes.add(new CatalogChange.CreateView(Definitions.view(id, "v" + id, "x".repeat(DEFINITION_BYTES))));
        }
    }

    @Test
    void itIsCheckpointedInPieces() {
        ControllerState state = new ControllerState(List.of("a"), _ -> {});
        state.apply(CatalogDesk.commandFor(changes, null, state.catalog()));
        state.apply(CatalogDesk.commandFor(
                List.of(Definitions.replacement(state.catalog().view("v10").orElseThrow(), 30, "new")),
                null,
                state.catalog()));

        ControllerState copy = new ControllerState(List.of("a"), _ -> {});
        Checkpoint checkpoint = state.checkpoint();
        Restore restore = copy.restore();
        for (byte[] piece; (piece = checkpoint.nextPiece()) != null; ) {
            assertThat(piece.length).isLessThan(3 * DEFINITION_BYTES);
            restore.accept(piece);
        }
        assertThat(copy.catalog().replacements().drafts()).hasSize(1);
        assertThat(copy.catalog().snapshot().equals(state.catalog().snapshot())).isTrue();
    }

    @Test
    void aLinkThatTakesEverythingGetsOnePieceInEachTurn() {
        List<Watch.Event> sent = new ArrayList<>();
        Deque<Runnable> turns = new ArrayDeque<>();
        WatchFeed feed = new WatchFeed(
                new FastLink(sent),
                new EncodedCatalog(Catalog.empty(List.of("a")).apply(changes)),
                turns::add);

        feed.pump();
        for (int pieces = 1; pieces < 5; pieces++) {
            feed.pump();
            assertThat(sent.size()).isEqualTo(pieces);
            turns.remove().run();
        }
        assertThat(turns).isEmpty();
        assertThat(sent.getLast()).isInstanceOf(Watch.RestOfCatalog.class);
    }

    @Test
    void itReachesAGatewayOverASlowLinkAndChangesFollowIt() {
        Simulation sim = new Simulation(1, SimClusters.of(List.of("a"), 1, 1, 1));
        sim.config().names(Role.CONTROLLER).forEach(voter -> sim.node(voter).start(ControllerNode::start));
        ControllerClient writer = new ControllerClient(sim.tool("writer"), _ -> {});
        CompletableFuture<Catalog> made = writer.changeCatalog(changes);
        sim.runUntil(made::isDone);

        sim.network().setWindow(1 << 20);
        sim.network().setDelay(ofMillis(40), ofMillis(50));
        List<Integer> sizes = new ArrayList<>();
        var _ = new ControllerClient(
                sim.tool("late"), catalog -> sizes.add(catalog.views().size()));
        sim.runFor(ofMillis(250));
        var _ = writer.changeCatalog(List.of(new CatalogChange.DropView(10)));
        sim.runFor(ofSeconds(3));

        assertThat(sizes).containsExactly(10, 9);
    }

    @Test
    @SuppressWarnings("ReferenceEquality")
    void aNewLeaderSendsItOnlyToGatewaysThatLackIt() {
        Simulation sim = new Simulation(1, SimClusters.of(List.of("a"), 1, 1, 1));
        List<String> voters = sim.config().names(Role.CONTROLLER);
        voters.forEach(voter -> sim.node(voter).start(ControllerNode::start));
        List<Long> heard = new ArrayList<>();
        ControllerClient gateway = new ControllerClient(sim.tool("early"), catalog -> heard.add(catalog.version()));
        CompletableFuture<Catalog> made = gateway.changeCatalog(changes);
        sim.runUntil(made::isDone);
        sim.runFor(ofSeconds(1));
        heard.clear();
        Catalog before = gateway.catalog();

        voters.forEach(voter -> sim.node(voter).losePower());
        sim.runUntil(() -> !gateway.isConnected());
        voters.forEach(voter -> sim.node(voter).start(ControllerNode::start));
        ControllerClient late = new ControllerClient(sim.tool("late"), _ -> {});
        sim.runUntil(() -> gateway.isConnected() && late.isConnected());

        // The restart itself is one change. A catalog that had come whole would share no object with the last.
        assertThat(heard).containsExactly(before.version() + 1);
        assertThat(gateway.catalog().views())
                .usingElementComparator((one, other) -> one == other ? 0 : 1)
                .containsExactlyElementsOf(before.views());
        assertThat(late.catalog().views()).hasSize(10);
    }

    private record FastLink(List<Watch.Event> sent) implements Link<Watch.Event> {
        @Override
        public String peer() {
            return "gateway";
        }

        @Override
        public void send(Watch.Event event) {
            sent.add(event);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void close() {}
    }
}
