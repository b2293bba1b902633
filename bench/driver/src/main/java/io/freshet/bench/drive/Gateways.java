package io.freshet.bench.drive;

import io.freshet.bench.data.Source;
import io.freshet.bench.wire.Endpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Which gateways the clients use. */
public final class Gateways {
    private final List<Endpoint> shared;
    private final Map<Source, List<Endpoint>> dedicated;
    private final @Nullable Duration silence;
    private final @Nullable Primaries primaries;
    private final Set<Endpoint> failed = ConcurrentHashMap.newKeySet();

    /** Everyone uses the shared gateways, except the writers of a source that has some dedicated to it. */
    public Gateways(List<Endpoint> shared, Map<Source, List<Endpoint>> dedicated) {
        this(shared, dedicated, null);
    }

    /** The same, and subscribers leave a gateway that has been silent for this long. */
    public Gateways(List<Endpoint> shared, Map<Source, List<Endpoint>> dedicated, @Nullable Duration silence) {
        this(shared, dedicated, silence, null);
    }

    private Gateways(
            List<Endpoint> shared,
            Map<Source, List<Endpoint>> dedicated,
            @Nullable Duration silence,
            @Nullable Primaries primaries) {
        this.primaries = primaries;
        this.silence = silence;
        this.shared = List.copyOf(shared);
        this.dedicated = Map.copyOf(dedicated);
    }

    /** These gateways for the readers, and PostgreSQL for the writers if {@code theirs} is not null. */
    public Gateways writingTo(@Nullable Primaries theirs) {
        return new Gateways(shared, dedicated, silence, theirs);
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

    /** A blocking connection to the gateway whose turn it is or, if that one has left, the next. */
    Connection connect(int turn) throws SQLException {
        try {
            return pick(turn).connect();
        } catch (SQLException e) {
            if (!hasFailed(pick(turn))) {
                throw e;
            }
            return pick(turn + 1).connect();
        }
    }

    Optional<Duration> silence() {
        return Optional.ofNullable(silence);
    }

    List<Endpoint> forWriters(Source source) {
        return primaries == null ? dedicated.getOrDefault(source, shared) : List.of(primaries.endpoint(source));
    }

    /** Says that a scenario is about to kill this gateway, so its subscribers' way back is reported apart. */
    public void aboutToFail(Endpoint gateway) {
        failed.add(gateway);
    }

    boolean hasFailed(Endpoint gateway) {
        return failed.contains(gateway);
    }
}
