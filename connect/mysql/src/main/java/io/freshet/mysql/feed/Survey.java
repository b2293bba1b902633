package io.freshet.mysql.feed;

import io.freshet.connect.api.Stall;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Sighting;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What a source's servers have lately said, and what follows from it. MySQL has no timelines: the primary is the server that takes writes.
 *
 * @param silences why each of the others was not heard
 */
record Survey(List<Sighting> answering, List<String> silences) {
    /**
     * Of several that take writes, the one that has all that the others have and more. Failing that, the only one that has all that was taken.
     *
     * @param taken by the stream, before the servers were asked
     */
    Sighting primary(Gtids taken) throws Stall {
        List<Sighting> writable = answering.stream()
                .filter(seen -> seen.writable() && seen.equals(firstWith(seen.uuid())))
                .toList();
        if (writable.isEmpty()) {
            throw Stall.waiting(
                    silences.isEmpty() ? "every listed server is read_only" : String.join(", and ", silences));
        }
        List<Sighting> whole =
                writable.stream().filter(seen -> seen.known().covers(taken)).toList();
        List<Sighting> left = whole.isEmpty() ? writable : whole;
        List<Sighting> furthest = left.stream()
                .filter(seen -> left.stream().allMatch(other -> seen.known().covers(other.executed())))
                .toList();
        if (furthest.size() != 1) {
            throw Stall.waiting("several listed servers take writes: set read_only on all but the primary");
        }
        return furthest.getFirst();
    }

    /** The furthest replica that can go on from a set of transactions, once it has them. */
    Optional<Sighting> replicaFor(Gtids taken, Sighting primary) {
        return answering.stream()
                .filter(seen -> isSoundReplica(seen, primary))
                .filter(seen -> taken.covers(seen.purged())
                        && taken.covers(seen.executed().from(seen.uuid())))
                .max(Comparator.comparingLong(seen -> seen.executed().size()));
    }

    /** What a server says now, unless it has been out of sight since. */
    Optional<Sighting> after(Sighting earlier) {
        return answering.stream().filter(seen -> seen.continues(earlier)).findFirst();
    }

    /** A busy primary may have been asked first, and sent more since. */
    private static boolean isSoundReplica(Sighting seen, Sighting primary) {
        Gtids ahead = seen.executed().minus(primary.known());
        return !seen.writable()
                && !seen.uuid().equals(primary.uuid())
                && seen.settings().objections().isEmpty()
                && seen.settings().asReplica().isEmpty()
                && ahead.equals(ahead.from(primary.uuid()));
    }

    /** Two addresses may lead to one server. */
    private Sighting firstWith(String uuid) {
        return answering.stream()
                .filter(seen -> seen.uuid().equals(uuid))
                .findFirst()
                .orElseThrow();
    }
}
