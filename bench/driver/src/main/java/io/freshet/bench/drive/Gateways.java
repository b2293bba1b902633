package io.freshet.bench.drive;

import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Source;
import io.freshet.bench.wire.Endpoint;
import io.freshet.bench.wire.Pool;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which gateways the clients use. */
public final class Gateways {
    /** After this, a subscriber leaves a gateway whose machine is gone. */
    public static final Duration SILENCE = Duration.ofMillis(1500);

    /** After this, a request is given up if a machine may be gone. The kernel would take 15 s to notice. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final List<Endpoint> shared;
    private final Map<Source, List<Endpoint>> dedicated;
    private final @Nullable Duration silence;
    private final @Nullable Primaries primaries;

    /** By address. */
    private final Set<String> failed;

    /** Everyone uses the shared gateways, except the writers of a source that has some dedicated to it. */
    public Gateways(List<Endpoint> shared, Map<Source, List<Endpoint>> dedicated) {
        this(shared, dedicated, null);
    }

    /** The same, and subscribers leave a gateway that has been silent for this long. */
    public Gateways(List<Endpoint> shared, Map<Source, List<Endpoint>> dedicated, @Nullable Duration silence) {
        this(shared, dedicated, silence, null, ConcurrentHashMap.newKeySet());
    }

    private Gateways(
            List<Endpoint> shared,
            Map<Source, List<Endpoint>> dedicated,
            @Nullable Duration silence,
            @Nullable Primaries primaries,
            Set<String> failed) {
        this.failed = failed;
        this.primaries = primaries;
        this.silence = silence;
        this.shared = List.copyOf(shared);
        this.dedicated = Map.copyOf(dedicated);
    }

    /** These gateways for the readers, and other databases for the writers if {@code theirs} is not null. */
    public Gateways writingTo(@Nullable Primaries theirs) {
        return new Gateways(shared, dedicated, silence, theirs, failed);
    }

    /** The same gateways, if somebody else is going to cut off or destroy the machines with these hosts. */
    public Gateways losing(List<String> hosts) {
        shared.stream().filter(gateway -> hosts.contains(gateway.host())).forEach(this::aboutToFail);
        return hosts.isEmpty() ? this : new Gateways(shared, dedicated, SILENCE, primaries, failed);
    }

    /** Null if the sources are built in. */
    public @Nullable Primaries primaries() {
        return primaries;
    }

    public List<Endpoint> shared() {
        return shared;
    }

    /** The shared gateways in turn. */
    public Endpoint pick(int turn) {
        return shared.get(turn % shared.size());
    }

    /** A blocking connection to the gateway whose turn it is or, if that one has left, the next that hasn't. */
    Connection connect(int turn) throws SQLException {
        for (int next = turn; ; next++) {
            try {
                return pick(next).connect();
            } catch (SQLException e) {
                if (!hasFailed(pick(next)) || next == turn + shared.size() - 1) {
                    throw e;
                }
            }
        }
    }

    /**
     * A blocking connection to any gateway that takes one. Those that may have left come last, since a machine that is gone refuses
     * nothing, and takes ten seconds to give up on.
     */
    Connection connectToAny(int turn) throws SQLException {
        SQLException failure = new SQLException("no gateway takes a connection", "08001");
        for (Endpoint gateway : IntStream.range(turn, turn + shared.size())
                .mapToObj(this::pick)
                .sorted(Comparator.comparing(this::hasFailed))
                .toList()) {
            try {
                return gateway.connect();
            } catch (SQLException e) {
                failure = e;
            }
        }
        throw failure;
    }

    Optional<Duration> silence() {
        return Optional.ofNullable(silence);
    }

    /**
     * For a pool of this size at first. A lone driver's pools stay so, as an application's would, and as they were for every published
     * figure. Among many drivers, a pool that stayed full would hide the load that the run is about.
     */
    Pool.Limits limits(Copy copy, int size, int mostSize) {
        return copy.isAlone()
                ? new Pool.Limits(size, size, null)
                : new Pool.Limits(size, Math.max(size, mostSize), silence == null ? null : REQUEST_TIMEOUT);
    }

    List<Endpoint> forWriters(Source source) {
        return primaries != null && primaries.of(source) instanceof PostgresPrimary postgres
                ? List.of(postgres.endpoint())
                : dedicated.getOrDefault(source, shared);
    }

    /** Says that a scenario is about to kill this gateway, so its subscribers' way back is reported apart. */
    public void aboutToFail(Endpoint gateway) {
        failed.add(gateway.toString());
    }

    boolean hasFailed(Endpoint gateway) {
        return failed.contains(gateway.toString());
    }
}
