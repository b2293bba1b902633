package io.freshet.mysql.feed;

import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Stall;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Sighting;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a source's servers have lately said, and what follows from it. MySQL has no timelines: the primary is the server that takes writes.
 *
 * @param silences why each of the others was not heard
 */
record Survey(List<Sighting> answering, List<String> silences) {
    /**
     * A replica may take writes by mistake, and its readings would be too early. So of several, it is the only one that has commits of its
     * own which another lacks; if none has, the only one that doesn't replicate; and else the last primary.
     *
     * @param taken by the stream, before the servers were asked
     * @param deposed the UUIDs of former primaries, whose commits may be those that a failover lost
     */
    Sighting primary(Gtids taken, Predicate<Sighting> wasPrimary, Set<String> deposed) throws Stall {
        List<Sighting> writable = those(answering, seen -> seen.writable() && seen.equals(firstWith(seen.uuid())));
        if (writable.isEmpty()) {
            throw Stall.waiting(
                    silences.isEmpty() ? "every listed server is read_only" : String.join(", and ", silences));
        }
        List<Sighting> able =
                those(writable, seen -> silences.isEmpty() || !seen.settings().replicates() || wasPrimary.test(seen));
        if (able.isEmpty()) {
            throw Stall.waiting(String.join(", and ", silences) + ". If "
                    + Confidential.mark(writable.getFirst().server()) + " has been promoted, run STOP REPLICA there");
        }
        List<Sighting> whole = preferring(able, seen -> seen.known().covers(taken));
        List<Sighting> ahead = those(
                able, seen -> able.stream().anyMatch(other -> !other.known().covers(seen.own(seen.executed()))));
        List<Sighting> best = ahead.isEmpty()
                ? preferring(preferring(whole, seen -> !seen.settings().replicates()), wasPrimary)
                : ahead;
        if (best.size() != 1
                || (able.size() > 1 && deposed.contains(best.getFirst().uuid()))) {
            throw Stall.waiting("several listed servers take writes: set read_only on all but the primary");
        }
        return best.getFirst();
    }

    List<Sighting> besides(Sighting primary) {
        return those(answering, seen -> !seen.uuid().equals(primary.uuid()));
    }

    private static List<Sighting> those(List<Sighting> all, Predicate<Sighting> test) {
        return all.stream().filter(test).toList();
    }

    /** Those that pass, or all if none does. */
    private static List<Sighting> preferring(List<Sighting> all, Predicate<Sighting> test) {
        return all.stream().anyMatch(test) ? those(all, test) : all;
    }

    /** Two addresses may lead to one server. */
    private Sighting firstWith(String uuid) {
        return answering.stream()
                .filter(seen -> seen.uuid().equals(uuid))
                .findFirst()
                .orElseThrow();
    }
}
