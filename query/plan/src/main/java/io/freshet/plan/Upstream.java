package io.freshet.plan;

import io.freshet.core.Hashing;
import io.freshet.core.codec.Since;
import io.freshet.expr.Collation;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What ties a table to its original in PostgreSQL. When the copy can no longer be trusted, another table with another id
 * takes its place, and these identities say which is which.
 *
 * @param relation the same for all its copies. Grants and views belong to it, so they outlast a copy.
 * @param columnIds the identity of the column at each place
 * @param retypes how often a column has changed its type and kept its values
 * @param copiedAt the position from which the copy is whole, or {@link #COPYING}; 0 if it was in the first snapshot
 * @param replaces whether there was a whole copy before, from which no logged change leads to this one
 * @param collation its database's default, or null for C
 * @param encoding its database's, or null for UTF-8
 * @param guardsWholeRows whether its columns may change only together with the views of its whole rows. Earlier releases
 *     did not ask that, and their changes to the catalog may be replayed.
 * @param sqlName the original's, with its schema. Earlier releases didn't keep it.
 * @param otherKey the places of the original's primary key, if its rows are known by something else
 * @param original null if its server did not say, or an earlier release defined it
 * @param namesake the identity of a table of an earlier release or another database, whose name it took, and which it may or may not be
 * @param earlierNamesakes those that the namesake had in its turn, if any
 * @param declaration null unless a user has declared it
 */
public record Upstream(
        long relation,
        List<Long> columnIds,
        int retypes,
        long copiedAt,
        boolean replaces,
        Heirs heirs,
        @Nullable Collation collation,
        @Nullable String encoding,
        @Nullable Boolean guardsWholeRows,
        @Nullable String sqlName,
        @Nullable List<Integer> otherKey,
        @Nullable Original original,
        @Nullable Long namesake,
        @Nullable List<Long> earlierNamesakes,
        @Nullable Declaration declaration) {
    public static final long COPYING = Long.MAX_VALUE;

    /**
     * The tables that inherit directly from one.
     *
     * @param relations those that are followed
     * @param unfollowed the names of the others
     * @param partitioned whether its rows are all in partitions, which are followed as part of it
     * @param since the position from which this is known to hold
     */
    public record Heirs(List<Long> relations, List<String> unfollowed, boolean partitioned, long since) {
        public static final Heirs NONE = new Heirs(List.of(), List.of(), false, 0);
    }

    /**
     * How the server knows a table, whatever it is called. A cluster that is restored from a backup has nothing else to go by.
     *
     * @param database the same only for physical copies of one database
     * @param birth the transaction that made it. A database that is taken back can give its oid to another.
     * @param numbers those of its visible columns, in their order
     * @param salt what its source made identities with
     * @param resyncs its source's count of these
     * @param witness of its last change; null until the first snapshot
     * @param lastOldOid the highest of any table that its database had when the source came to it, published or not. Those may be copies of
     *     an earlier database's.
     */
    public record Original(
            String database,
            long oid,
            long birth,
            List<Integer> numbers,
            long salt,
            long resyncs,
            @Nullable Witness witness,
            @Since(8) @Nullable Long lastOldOid) {
        public Original with(@Nullable Witness latest, @Nullable Long oldOid) {
            return new Original(database, oid, birth, numbers, salt, resyncs, latest, oldOid);
        }
    }

    /**
     * What a server's log must have, unless it has been taken back to before a definition. Numbers and oids may then mean others.
     *
     * @param timeline the number of the one that passed the position, or 0 if that is not known
     * @param digest of the log just before the position, if it could be read
     */
    public record Witness(
            int timeline, long position, @Nullable Long digest) {}

    public Upstream {
        columnIds = Set.copyOf(columnIds).size() == columnIds.size() ? List.copyOf(columnIds) : apart(columnIds);
    }

    /** Release 0.2.0 could give two columns one identity. Neither keeps it, so whatever has only that goes by the name. */
    private static List<Long> apart(List<Long> ids) {
        return IntStream.range(0, ids.size())
                .mapToObj(place -> Collections.frequency(ids, ids.get(place)) == 1
                        ? ids.get(place)
                        : Hashing.combine(ids.get(place), place))
                .toList();
    }

    public Upstream(
            long relation,
            List<Long> columnIds,
            int retypes,
            long copiedAt,
            boolean replaces,
            Heirs heirs,
            @Nullable Collation collation,
            @Nullable String encoding) {
        this(
                relation, columnIds, retypes, copiedAt, replaces, heirs, collation, encoding, true, null, null, null,
                null, null);
    }

    public Upstream(
            long relation,
            List<Long> columnIds,
            int retypes,
            long copiedAt,
            boolean replaces,
            Heirs heirs,
            @Nullable Collation collation,
            @Nullable String encoding,
            @Nullable Boolean guardsWholeRows,
            @Nullable String sqlName,
            @Nullable List<Integer> otherKey,
            @Nullable Original original,
            @Nullable Long namesake,
            @Nullable List<Long> earlierNamesakes) {
        this(
                relation,
                columnIds,
                retypes,
                copiedAt,
                replaces,
                heirs,
                collation,
                encoding,
                guardsWholeRows,
                sqlName,
                otherKey,
                original,
                namesake,
                earlierNamesakes,
                null);
    }

    /** For a declared table that has no rows yet. */
    public static Upstream declared(long relation, int columns, Declaration declaration) {
        List<Long> ids = LongStream.rangeClosed(1, columns).boxed().toList();
        return new Upstream(
                relation,
                ids,
                0,
                COPYING,
                false,
                Heirs.NONE,
                null,
                null,
                true,
                null,
                null,
                null,
                null,
                null,
                declaration);
    }

    /** For a copy that takes the place of this one, and has no rows yet. */
    public Upstream nextCopy() {
        return copied(COPYING, replaces || copiedAt != COPYING);
    }

    /** The first position at which the table may be read. */
    public long readyAt() {
        return Math.max(copiedAt, heirs.since());
    }

    public Upstream copied(long position) {
        return copied(position, replaces);
    }

    /** For a table of which nothing has been shown. */
    public Upstream firstCopy() {
        return copied(COPYING, false);
    }

    /** For a table that keeps its id, though its log will not account for its rows after a position. Its views are planned again. */
    public Upstream setAside(long position) {
        return copied(COPYING, true)
                .with(new Heirs(
                        heirs.relations(),
                        heirs.unfollowed(),
                        heirs.partitioned(),
                        Math.max(position, heirs.since() + 1)));
    }

    private Upstream copied(long position, boolean replacing) {
        return new Upstream(
                relation,
                columnIds,
                retypes,
                position,
                replacing,
                heirs,
                collation,
                encoding,
                guardsWholeRows,
                sqlName,
                otherKey,
                original,
                namesake,
                earlierNamesakes,
                declaration);
    }

    public Upstream with(Heirs others) {
        return new Upstream(
                relation,
                columnIds,
                retypes,
                copiedAt,
                replaces,
                others,
                collation,
                encoding,
                guardsWholeRows,
                sqlName,
                otherKey,
                original,
                namesake,
                earlierNamesakes,
                declaration);
    }

    public Upstream with(Declaration other) {
        return new Upstream(
                relation,
                columnIds,
                retypes,
                copiedAt,
                replaces,
                heirs,
                collation,
                encoding,
                guardsWholeRows,
                sqlName,
                otherKey,
                original,
                namesake,
                earlierNamesakes,
                other);
    }

    public Upstream witnessed(Witness latest) {
        return withOriginal(known -> known.with(latest, known.lastOldOid()));
    }

    /** It stays as it is if its original is not known. */
    public Upstream withOriginal(UnaryOperator<Original> change) {
        return original == null || sqlName == null ? this : describing(sqlName, otherKey, change.apply(original));
    }

    public Upstream describing(String name, @Nullable List<Integer> key, @Nullable Original known) {
        return new Upstream(
                relation,
                columnIds,
                retypes,
                copiedAt,
                replaces,
                heirs,
                collation,
                encoding,
                guardsWholeRows,
                name,
                key,
                known,
                namesake,
                earlierNamesakes,
                declaration);
    }

    /** The identities of all the tables whose name has come down to it, the latest first. */
    public List<Long> namesakes() {
        return Stream.concat(
                        Stream.ofNullable(namesake),
                        Stream.ofNullable(earlierNamesakes).flatMap(List::stream))
                .toList();
    }

    public Upstream namedAfter(List<Long> namesakes) {
        return new Upstream(
                relation,
                columnIds,
                retypes,
                copiedAt,
                replaces,
                heirs,
                collation,
                encoding,
                guardsWholeRows,
                sqlName,
                otherKey,
                original,
                namesakes.isEmpty() ? null : namesakes.getFirst(),
                namesakes.size() > 1 ? List.copyOf(namesakes.subList(1, namesakes.size())) : null,
                declaration);
    }
}
