package io.freshet.capture;

import io.freshet.capture.follow.FrozenViews;
import io.freshet.capture.follow.SourceFollower;
import io.freshet.capture.log.Feeder;
import io.freshet.capture.log.Intake;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connectors;
import io.freshet.controller.client.ControllerClient;
import io.freshet.runtime.Env;
import io.freshet.runtime.ForwardingEnv;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterSetting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the three nodes of a group, which hosts its share of the followed sources in the catalog. With no such source it does nothing.
 *
 * <p>The setting {@code postgres.data_bytes} is a quota on the size of all their rows. By default there is none.
 */
public final class CaptureNode implements Node {
    private static final Logger LOG = LoggerFactory.getLogger(CaptureNode.class);
    private static final Duration TIDY_DELAY = Duration.ofSeconds(2);
    private static final String NO_ROOM = "not opened, as the disk is nearly full";

    private final Env env;
    private final ControllerClient controller;
    private final RevocationSettler revocations;
    private final Connectors connectors;
    private final FrozenViews stores;
    private final Map<Long, HostedSource> hosted = new ConcurrentSkipListMap<>();
    /** The names of the sources that are not hosted for lack of disk, by id. */
    private final Map<Long, String> unopened = new ConcurrentSkipListMap<>();

    private final OpeningRoom room;
    private final long maxRowBytes;

    /** While a dropped source is being stopped, another that may have its name is not started. */
    private int leaving;

    private boolean untidy = true;

    private CaptureNode(Env env, Connectors connectors) {
        this.env = env;
        this.connectors = connectors;
        this.stores = new FrozenViews(env);
        this.room = new OpeningRoom(
                env.disk(),
                env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES),
                env.disk().clearedBytes());
        this.controller = new ControllerClient(env, this::onCatalog);
        this.revocations = new RevocationSettler(env, controller);

        this.maxRowBytes = env.config().get(ClusterSetting.POSTGRES_DATA_BYTES);
        // The saved catalog will do until the controller is reached.
        onCatalog(controller.catalog());
        env.every(TIDY_DELAY, this::tidy);
    }

    public static Node start(Env env, Connectors connectors) {
        return new CaptureNode(env, connectors);
    }

    /** Whether a node says that it has left a source unopened. */
    public static boolean lacksRoom(NodeStatus status) {
        return status.detail().contains(NO_ROOM);
    }

    @Override
    public NodeStatus status() {
        List<NodeStatus> all =
                hosted.values().stream().map(HostedSource::status).toList();
        Stream<String> ofHosted = hosted.values().stream()
                .filter(each -> each.status().leader() || !each.status().ready())
                .map(each -> each.status().ready()
                        ? "decoding " + each.source().name()
                        : each.source().name() + ": " + each.status().detail());
        String detail = Stream.concat(ofHosted, unopened.values().stream().map(name -> name + ": " + NO_ROOM))
                .collect(Collectors.joining(", "));
        boolean ready = unopened.isEmpty() && all.stream().allMatch(NodeStatus::ready);
        return new NodeStatus(ready, all.stream().anyMatch(NodeStatus::leader), 0, detail);
    }

    @Override
    public boolean injectReplayLag(Duration lag) {
        hosted.values().forEach(each -> each.injectReplayLag(lag));
        return true;
    }

    private void onCatalog(Catalog catalog) {
        revocations.wake();
        for (HostedSource each : List.copyOf(hosted.values())) {
            SourceDef source = each.source();
            if (catalog.followed().stream().noneMatch(listed -> listed.id() == source.id())) {
                LOG.info("Source {} has been dropped", source.name());
                hosted.remove(source.id());
                leaving++;
                each.stop(() -> env.execute(() -> {
                    leaving--;
                    onCatalog(controller.catalog());
                }));
                untidy = true;
                if (each.status().leader()) {
                    env.schedule(TIDY_DELAY, () -> removeFromServers(source));
                }
            }
        }
        if (unopened.keySet()
                .retainAll(catalog.followed().stream().map(SourceDef::id).toList())) {
            untidy = true;
            room.forgetScratch();
        }
        for (SourceDef source : catalog.followed()) {
            HostedSource known = hosted.get(source.id());
            if (known != null) {
                known.redefine(source);
            } else if (isOfOwnGroup(source)
                    && (!source.held() || DeclaredTables.areAmong(catalog, List.of(source.name())))
                    && leaving == 0
                    && hasRoomToOpen(source)) {
                hosted.put(source.id(), new HostedSource(new SharedMemory(), source, this::follow));
                env.offload(() -> connectors.of(source).rehearse(source), () -> {});
            }
        }
    }

    private boolean isOfOwnGroup(SourceDef source) {
        return env.config().sourceVoters(source.name()).contains(env.self().name());
    }

    private Feeder follow(Env loop, SourceDef source, Intake intake) {
        return source.held()
                ? new PausedFeeder(latest -> follow(loop, latest, intake))
                : new SourceFollower(loop, source, intake, connectors.of(source), controller, stores, this::shortage);
    }

    private boolean hasRoomToOpen(SourceDef source) {
        if (room.suffices(SourceEnv.bytesOf(env.disk(), source))) {
            unopened.remove(source.id());
            return true;
        }
        if (unopened.put(source.id(), source.name()) == null) {
            LOG.warn("Source {} is {}. Free some space, or drop the source", source.name(), NO_ROOM);
        }
        return false;
    }

    /** The gateway has done this, unless it failed, or a slot was being made just then. */
    private void removeFromServers(SourceDef source) {
        whenConfirmed(catalog -> {
            if (catalog.followed().stream().noneMatch(listed -> listed.id() == source.id())) {
                env.offload(() -> connectors.of(source).admin().remove(source), left -> left.forEach(LOG::warn));
            }
        });
    }

    /** A deposed controller's catalog may lack a new source, so files go only on the word of the quorum. */
    private void tidy() {
        if (!unopened.isEmpty()) {
            onCatalog(controller.catalog());
        } else if (!hosted.isEmpty() || !untidy) {
            room.forgetScratch();
        }
        if (untidy && controller.isConnected()) {
            whenConfirmed(_ -> {
                untidy = false;
                SourceEnv.deleteFilesExcept(env.disk(), controller.catalog().followed());
            });
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // If the controller can't be reached, nothing is to be done.
    private void whenConfirmed(Consumer<Catalog> task) {
        controller.refreshCatalog().thenAccept(catalog -> env.execute(() -> task.accept(catalog)));
    }

    private @Nullable String shortage() {
        long bytes = 0;
        for (HostedSource each : hosted.values()) {
            bytes += each.rowBytes();
        }
        return bytes <= maxRowBytes
                ? null
                : "the capture nodes have no room: the rows of all their sources may take " + (maxRowBytes >> 20)
                        + " MB. Raise postgres.data_bytes, or publish less";
    }

    /** The node's loop, for guests: each source's voter and replica get equal parts of the node's memory. */
    private final class SharedMemory extends ForwardingEnv {
        SharedMemory() {
            super(env);
        }

        @Override
        public long mapMemoryBytes() {
            return env.mapMemoryBytes() / (2L * Math.max(1, hosted.size()));
        }
    }
}
