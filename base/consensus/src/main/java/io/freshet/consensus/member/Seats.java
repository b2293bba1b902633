package io.freshet.consensus.member;

import io.freshet.consensus.client.KnownMoves;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.net.Calls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each member was last known to run. A voter that has been replaced may still be running, and a member that starts on an old
 * cluster file takes it for the real one. So each keeps this in its folder, as the names of empty files, and tells the others.
 */
final class Seats {
    private static final String FOLDER = "raft/seats";
    private static final int EPOCH_BITS = 32;

    /**
     * A member's process.
     *
     * @param place a hash of its address
     * @param version of the membership that it started with. A replaced voter stops when it hears of its successor's.
     */
    record Seat(int place, long version) {
        boolean replaces(Seat other) {
            return place != other.place && version > other.version;
        }
    }

    private final Disk disk;
    private final Map<String, Seat> known = new TreeMap<>();

    /** What each of the processes that are linked to this one says of itself. */
    private final Map<String, Seat> claimed = new HashMap<>();

    Seats(Env env) {
        this.disk = env.disk();
        for (String file : disk.list(FOLDER)) {
            List<String> parts = List.of(file.split("@", 3));
            Seat seat = new Seat(Integer.parseInt(parts.get(0)), Long.parseLong(parts.get(1)));
            known.merge(parts.get(2), seat, (one, other) -> other.replaces(one) ? other : one);
        }
        Membership membership = env.config().membership();
        long version = membership.version();
        if (env.self().role() == Role.CONTROLLER) {
            // As in a merge of memberships, a later move outranks any epoch, which its author may not have known.
            version = (membership.moveCount() << EPOCH_BITS) + membership.epoch();
            Calls.serve(env.network(), KnownMoves.PROTOCOL, (_, reply) -> reply.accept(knownMoves()));
        }
        known.put(env.self().name(), new Seat(env.self().address().hashCode(), version));
    }

    private KnownMoves knownMoves() {
        return new KnownMoves(
                known.values().stream().mapToLong(Seat::version).max().orElse(0) >>> EPOCH_BITS);
    }

    Map<String, Seat> all() {
        return new TreeMap<>(known);
    }

    void claim(String member, @Nullable Seat seat) {
        claimed.compute(member, (_, _) -> seat);
    }

    /** Durably takes in what a member of the same history knows of another, and returns whether that is news. */
    boolean learn(String member, Seat seat) {
        Seat before = known.get(member);
        if (before != null && !seat.replaces(before)) {
            return false;
        }
        if (seat.version() > 0) {
            disk.open(FOLDER + "/" + seat.place() + "@" + seat.version() + "@" + member)
                    .close();
        }
        known.put(member, seat);
        return true;
    }

    /** Whether the process that speaks under this name is known to have a successor. */
    boolean isReplaced(String member) {
        Seat latest = known.get(member);
        Seat speaker = claimed.get(member);
        return latest != null && speaker != null && latest.replaces(speaker);
    }
}
