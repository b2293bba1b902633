package io.freshet.runtime.config;

import io.freshet.core.Heap;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every setting of the cluster file, with its type and its default. Read one with {@link ClusterConfig#get}. */
public final class ClusterSetting<T> {
    /** Whether a feature is used. */
    public enum Switch {
        ON,
        OFF
    }

    /** Where TLS is used. {@code AUTO} is everywhere but on loopback. */
    public enum Encryption {
        AUTO,
        ON,
        OFF
    }

    private static final Map<String, ClusterSetting<?>> BY_NAME = new TreeMap<>();

    /** An earlier release's cluster file may have these. They no longer mean anything. */
    private static final Set<String> RETIRED = Set.of("placement.spread_rows", "worker.fan_out");

    private static final long MB = 1 << 20;
    private static final long ANY = Long.MAX_VALUE;
    private static final long HEAP = Heap.BYTES;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    public static final ClusterSetting<String> PASSWORD = text("password");
    public static final ClusterSetting<String> JAVA_OPTIONS = text("java_options");
    public static final ClusterSetting<Long> MEMORY_MB = count("memory_mb", 0, 0, Integer.MAX_VALUE);
    public static final ClusterSetting<Long> STORAGE_MEMORY_BYTES = bytes("storage.memory_bytes", Heap.FOR_CACHES / 3);
    public static final ClusterSetting<Long> STORAGE_BUFFER_BYTES = bytes("storage.buffer_bytes", 16 * MB);
    public static final ClusterSetting<Duration> STORAGE_GATHERING = time("storage.gather_ms", "ms", 5000, 0);
    public static final ClusterSetting<Long> HISTORY_BASE = count("history.base", 0, 0, ANY);

    /** When the nodes were first placed, in seconds since 1970 by the clock of whoever did that, or 0 if it isn't known. */
    public static final ClusterSetting<Long> HISTORY_FOUNDED = count("history.founded", 0, 0, ANY);

    /** As {@link #HISTORY_FOUNDED}, it says that the machine wrote its own file, which founds nothing. The last release refuses new settings. */
    public static final long FOUNDED_ON_ORDER = 1;

    /**
     * By default it is off on loopback, whose traffic never leaves the machine, so that a local cluster needs no certificates.
     * It gains privacy, not speed: its cost to commits was lost in the noise (journal/consensus-library.md). Turn it on there
     * if a proxy forwards those ports, or others can capture the machine's packets.
     */
    public static final ClusterSetting<Encryption> LINK_TLS = choice("link_tls", Encryption.AUTO);

    /**
     * Off on loopback by default, with the gain, the reason and the occasions of {@link #LINK_TLS}. With TLS, 12,000 subscribers
     * took 4.5 to 5.9 s to reconnect, against 1.1 s (journal/gateway.md).
     */
    public static final ClusterSetting<Encryption> CLIENT_TLS = choice("client_tls", Encryption.AUTO);

    public static final ClusterSetting<String> TLS_CA = text("tls.ca");
    public static final ClusterSetting<String> TLS_CERTIFICATE = text("tls.certificate");
    public static final ClusterSetting<String> TLS_KEY = text("tls.key");
    public static final ClusterSetting<String> CLIENT_TLS_CERTIFICATE = text("client_tls.certificate");
    public static final ClusterSetting<String> CLIENT_TLS_KEY = text("client_tls.key");
    public static final ClusterSetting<String> OIDC_ISSUER = text("oidc.issuer");
    public static final ClusterSetting<String> OIDC_AUDIENCE = text("oidc.audience");
    public static final ClusterSetting<String> OIDC_ROLE = text("oidc.role");
    public static final ClusterSetting<String> OIDC_ROLE_CLAIM = text("oidc.role_claim");

    public static final ClusterSetting<Duration> CONSENSUS_BATCH = time("consensus.batch_micros", "us", 1000, 0);
    public static final ClusterSetting<Duration> CONSENSUS_FAILURE_TIMEOUT =
            time("consensus.failure_timeout_ms", "ms", 350, 100);
    public static final ClusterSetting<Long> CATCH_UP_BYTES = bytes("catch_up_bytes", 64 * MB);
    public static final ClusterSetting<Long> CONSENSUS_CHECKPOINT_BYTES = bytes("consensus.checkpoint_bytes", 64 * MB);
    public static final ClusterSetting<Long> CONSENSUS_MEMORY_BYTES =
            bytes("consensus.memory_bytes", Math.min(Heap.FOR_CACHES / 8, 24 * MB));
    public static final ClusterSetting<Long> CONSENSUS_DISK_RESERVE_BYTES =
            bytes("consensus.disk_reserve_bytes", 256 * MB);

    public static final ClusterSetting<Long> STANDBYS = count("standbys", 1, 0, 100);
    public static final ClusterSetting<Duration> VIEWS_RETIRED = time("views.retired_seconds", "s", 30, 0);
    public static final ClusterSetting<Duration> VIEWS_KEPT = time("views.kept_seconds", "s", 300, 0);
    public static final ClusterSetting<Duration> MOMENTS_INTERVAL = time("moments.interval_ms", "ms", 40, 1);
    public static final ClusterSetting<Long> MOMENTS_HOLD_PERCENT = count("moments.hold_percent", 10, 1, 50);
    public static final ClusterSetting<Long> MOMENTS_STEP_PERCENT = count("moments.step_percent", 85, 20, 100);
    public static final ClusterSetting<Duration> PLACEMENT_PATIENCE = time("placement.patience_ms", "ms", 10_000, 0);
    public static final ClusterSetting<Duration> REPLACE_AFTER = time("replace_after_seconds", "s", 900, 0);
    public static final ClusterSetting<Long> PLACEMENT_RANGE_ROWS = count("placement.range_rows", 2_000_000, 1, ANY);
    public static final ClusterSetting<Long> PLACEMENT_SLICES = count("placement.slices", 0, 0, 256);
    public static final ClusterSetting<Long> PLACEMENT_MIN_RANGES =
            count("placement.min_ranges", 1, 1, Integer.MAX_VALUE);

    public static final ClusterSetting<Duration> SOURCE_BATCH = time("source.batch_micros", "us", 3000, 0);
    public static final ClusterSetting<Long> SOURCE_DATA_BYTES = bytes("source.data_bytes", ANY);
    public static final ClusterSetting<Long> SOURCE_TRANSACTION_BYTES = bytes("source.transaction_bytes", ANY);
    public static final ClusterSetting<Long> SOURCE_PREPARE_ROWS =
            count("source.prepare_rows", 50_000, 1, Long.MAX_VALUE);
    public static final ClusterSetting<Long> SOURCE_WINDOW_BYTES =
            bytes("source.window_bytes", Math.min(Heap.FOR_CACHES / 8, 256 * MB));
    public static final ClusterSetting<Long> SOURCE_DIRECT_REPLICAS =
            count("source.direct_replicas", 4, 1, Integer.MAX_VALUE);
    public static final ClusterSetting<Long> SOURCE_REPLICA_CHECKPOINT_BYTES =
            bytes("source.replica_checkpoint_bytes", 64 * MB);
    public static final ClusterSetting<Duration> SOURCE_RETENTION = time("source.retention_seconds", "s", 900, 0);
    public static final ClusterSetting<Long> SOURCE_RETENTION_BYTES = bytes("source.retention_bytes", 8192 * MB);

    public static final ClusterSetting<Long> POSTGRES_DATA_BYTES = bytes("postgres.data_bytes", ANY);
    public static final ClusterSetting<Long> POSTGRES_SNAPSHOT_SESSIONS =
            count("postgres.snapshot_sessions", 4, 1, 1000);
    public static final ClusterSetting<Duration> POSTGRES_SLOT_PATIENCE =
            time("postgres.slot_patience_seconds", "s", 60, 0);

    public static final ClusterSetting<Long> STORE_DATA_BYTES = bytes("store.data_bytes", ANY);
    public static final ClusterSetting<Long> STORE_STEP_BYTES = bytes("store.step_bytes", HEAP / 16);
    public static final ClusterSetting<Long> STORE_HISTORY_BYTES =
            bytes("store.history_bytes", Math.min(HEAP / 8, 512 * MB));
    public static final ClusterSetting<Duration> STORE_HISTORY = time("store.history_seconds", "s", 900, 0);
    public static final ClusterSetting<Duration> STORE_LEAST_HISTORY = time("store.history_min_seconds", "s", 15, 0);
    public static final ClusterSetting<Duration> STORE_MOVE_OVERLAP = time("store.move_overlap_ms", "ms", 10_000, 0);

    /**
     * Gives each worker only so many cores and an equal part of the memory, so that all of a machine's can be at work, and a crash takes
     * fewer runs. It is off because two whole-machine workers use a third less CPU and memory than six (journal/workers-at-work.md). Set it where
     * many small workers are wanted.
     */
    public static final ClusterSetting<Long> WORKER_CORES = count("worker.cores", 0, 0, 1024);

    public static final ClusterSetting<Long> WORKER_MEMORY_BYTES = megabytes("worker.memory_mb", HEAP / 4 * 3);
    public static final ClusterSetting<Long> WORKER_RANGE_MEMORY_BYTES =
            megabytes("worker.range_memory_mb", HEAP / 5 * 2);
    public static final ClusterSetting<Long> WORKER_RANGE_DISK_BYTES = bytes("worker.range_disk_bytes", 32_768 * MB);
    public static final ClusterSetting<Long> WORKER_STRUCTURE_BYTES = megabytes("worker.structure_mb", 8 * MB);
    public static final ClusterSetting<Long> WORKER_JOIN_ROWS = count("worker.join_rows", 1_000_000, 0, ANY);
    public static final ClusterSetting<Duration> WORKER_CHECKPOINT_INTERVAL =
            time("worker.checkpoint_seconds", "s", 300, 0);
    public static final ClusterSetting<Long> WORKER_CHECKPOINT_ROWS =
            count("worker.checkpoint_rows", 1_000_000, 0, ANY);

    public static final ClusterSetting<Long> MIRROR_BACKLOG_BYTES = bytes("mirror.backlog_bytes", HEAP / 8);
    public static final ClusterSetting<Long> GATEWAY_QUERY_DISK_BYTES = bytes("gateway.query_disk_bytes", 4 * HEAP);
    public static final ClusterSetting<Switch> GATEWAY_THROTTLE = choice("gateway.throttle", Switch.ON);
    public static final ClusterSetting<Long> GATEWAY_LOOPS =
            count("gateway.loops", Math.clamp(CORES / 2, 1, Math.clamp(CORES / 5, 4, 8)), 1, 1024);

    /** Each connection may hold a little memory that nothing else counts. */
    public static final ClusterSetting<Long> GATEWAY_MAX_CONNECTIONS =
            count("gateway.max_connections", Math.min(100_000, HEAP / (32 << 10)), 1, ANY);

    private final String name;
    private final SettingType<T> type;
    private final T fallback;

    private ClusterSetting(String name, SettingType<T> type, T fallback) {
        this.name = name;
        this.type = type;
        this.fallback = fallback;
    }

    public String name() {
        return name;
    }

    /** {@link #JAVA_OPTIONS} for the nodes of one role, or for one node. */
    public static ClusterSetting<String> javaOptionsOf(String roleOrNode) {
        return new ClusterSetting<>(JAVA_OPTIONS.name + "." + roleOrNode, JAVA_OPTIONS.type, "");
    }

    static Set<String> names() {
        return BY_NAME.keySet();
    }

    /** Throws {@link IllegalArgumentException}, with one line that says why, unless this is a setting and a value for it. */
    static void check(String name, String text, ClusterConfig config) {
        ClusterSetting<?> setting = BY_NAME.get(name);
        if (setting != null) {
            setting.check(text);
            if (setting.equals(OIDC_ISSUER)) {
                IssuerUrls.check(text, config);
            }
        } else if (!RETIRED.contains(name) && !isJavaOptions(name, config)) {
            String nearest = Collections.max(names(), Comparator.comparingInt(known -> likeness(name, known)));
            throw new IllegalArgumentException("there is no setting " + name + ": the nearest is " + nearest);
        }
    }

    T read(@Nullable String text) {
        return text == null ? fallback : type.parse(text).orElseThrow(() -> refusal(text));
    }

    private void check(String text) {
        if (!type.allows(read(text))) {
            throw refusal(text);
        }
    }

    private IllegalArgumentException refusal(String text) {
        return new IllegalArgumentException("setting " + name + " must be " + type.expected() + ", not '" + text + "'");
    }

    /** A node may have its options before it joins, so any name that is numbered as a node's will do. */
    private static boolean isJavaOptions(String name, ClusterConfig config) {
        return name.matches(JAVA_OPTIONS.name + "\\..+-r?\\d+")
                || Stream.concat(
                                Stream.of(Role.values()).map(Role::label),
                                config.nodes().stream().map(NodeSpec::name))
                        .anyMatch(whom -> javaOptionsOf(whom).name.equals(name));
    }

    /** More for each run of three letters that two names share, and less for each that only the known one has. */
    private static int likeness(String given, String known) {
        return IntStream.rangeClosed(0, known.length() - 3)
                .map(at -> given.contains(known.substring(at, at + 3)) ? 3 : -1)
                .sum();
    }

    private static ClusterSetting<String> text(String name) {
        return define(name, new SettingType.Text(), "");
    }

    private static <E extends Enum<E>> ClusterSetting<E> choice(String name, E fallback) {
        return define(
                name,
                new SettingType.Choice<>(List.of(fallback.getDeclaringClass().getEnumConstants())),
                fallback);
    }

    private static ClusterSetting<Long> count(String name, long fallback, long least, long most) {
        return define(name, new SettingType.Count(least, most), fallback);
    }

    private static ClusterSetting<Long> bytes(String name, long fallback) {
        return define(name, new SettingType.Size("B"), fallback);
    }

    /** Its value is in bytes all the same. */
    private static ClusterSetting<Long> megabytes(String name, long fallbackBytes) {
        return define(name, new SettingType.Size("MB"), fallbackBytes);
    }

    private static ClusterSetting<Duration> time(String name, String unit, long fallback, long least) {
        SettingType.Time type = new SettingType.Time(unit, least);
        return define(name, type, type.parse(Long.toString(fallback)).orElseThrow());
    }

    private static <T> ClusterSetting<T> define(String name, SettingType<T> type, T fallback) {
        ClusterSetting<T> setting = new ClusterSetting<>(name, type, fallback);
        BY_NAME.put(name, setting);
        return setting;
    }
}
