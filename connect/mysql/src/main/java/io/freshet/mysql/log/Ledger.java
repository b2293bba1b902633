package io.freshet.mysql.log;

import io.freshet.core.Hashing;
import io.freshet.core.codec.Since;
import io.freshet.mysql.server.Gtids;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which servers are known to have the very transactions that have been taken since the last snapshot. A GTID doesn't show that, since
 * an operator skips a transaction by committing an empty one under it.
 *
 * @param witnesses the latest first
 * @param skippers by UUID, whether a server's log has shown that it skipped a transaction from before that snapshot
 */
@Since(8)
public record Ledger(Tally all, List<Witness> witnesses, Map<String, Boolean> skippers) {
    static final Ledger EMPTY = new Ledger(Tally.NONE, List.of(), Map.of());

    private static final int MOST_WITNESSES = 32;

    /**
     * Some transactions. It is the same in whatever order they are counted.
     *
     * @param set in MySQL's notation
     * @param digest the sum of their stamps' hashes
     * @param empties how many of them did nothing
     */
    public record Tally(String set, long digest, long empties) {
        static final Tally NONE = new Tally("", 0, 0);

        public Gtids gtids() {
            return Gtids.parse(set);
        }

        Tally plus(Tally others) {
            return new Tally(
                    gtids().union(others.gtids()).toString(), digest + others.digest, empties + others.empties);
        }

        Tally minus(Tally some) {
            return new Tally(gtids().minus(some.gtids()).toString(), digest - some.digest, empties - some.empties);
        }
    }

    /** A server, by its UUID, and what it is known to have. */
    public record Witness(String uuid, Tally has) {}

    /** Makes a tally, on one thread. */
    static final class Counter {
        private long digest;
        private long empties;

        void add(Place.Stamp stamp, boolean isEmpty) {
            long series = Hashing.hash(stamp.gtid().series().hashCode());
            digest += Hashing.combine(Hashing.combine(series, stamp.gtid().number()), stamp.micros());
            empties += isEmpty ? 1 : 0;
        }

        /** @param counted those that were added since the last call */
        Tally take(Gtids counted) {
            Tally tally = new Tally(counted.toString(), digest, empties);
            digest = 0;
            empties = 0;
            return tally;
        }
    }

    /** For rows that have just been copied from this server. */
    public static Ledger from(String uuid) {
        return new Ledger(Tally.NONE, List.of(), Map.of(uuid, false));
    }

    /** Once a server's log from before the snapshot has been searched. */
    public Ledger searched(String uuid, boolean hasSkipped) {
        Map<String, Boolean> more = new TreeMap<>(skippers);
        more.put(uuid, hasSkipped);
        return new Ledger(all, witnesses, more);
    }

    /** Those that a server is not known to have. */
    public Tally debtOf(String uuid) {
        return all.minus(knownOf(uuid));
    }

    /** Once a server's log has been found to have its debt, as that was at some time. */
    public Ledger settled(String uuid, Tally debt) {
        return new Ledger(
                all,
                Stream.concat(
                                Stream.of(new Witness(uuid, knownOf(uuid).plus(debt))),
                                witnesses.stream().filter(other -> !other.uuid.equals(uuid)))
                        .limit(MOST_WITNESSES)
                        .toList(),
                skippers);
    }

    /** Once a server's log has been written again. */
    public Ledger without(String uuid) {
        return new Ledger(
                all,
                witnesses.stream().filter(other -> !other.uuid.equals(uuid)).toList(),
                skippers);
    }

    /** With more transactions, which this server has. */
    Ledger after(Tally more, String uuid) {
        return new Ledger(all.plus(more), witnesses, skippers).settled(uuid, more);
    }

    private Tally knownOf(String uuid) {
        return witnesses.stream()
                .filter(witness -> witness.uuid.equals(uuid))
                .map(Witness::has)
                .findFirst()
                .orElse(Tally.NONE);
    }
}
