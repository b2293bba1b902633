package io.freshet.postgres.feed;

import io.freshet.connect.api.Description;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.Standing;
import io.freshet.core.ClusterVersion;
import io.freshet.core.codec.Codec;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of the log's tables stands for each published one, and what the server's catalog last said of it. It is kept in the
 * log, and Freshet's catalog is made to follow it.
 *
 * @param revision rises whenever the tables' definitions change
 * @param stamp the publication's
 * @param edition which rules the copies were taken by; the first releases left none
 * @param salt what new tables' and columns' identities are made with, if anything
 * @param formerNames those of tables that are gone or renamed
 * @param altered the last change of the tables since the snapshot, which no decoded commit may stand for
 * @param alteredBefore the last of the earlier ones that the log had passed when the next was taken. No view shows the others.
 * @param lost the identities of tables and columns that no present one is known to have, or known not to
 */
record TableMapping(
        long revision,
        String stamp,
        List<Followed> tables,
        @Nullable Integer edition,
        @Nullable Long salt,
        @Nullable List<TableNames.Claim> formerNames,
        @Nullable Alteration altered,
        @Nullable Alteration alteredBefore,
        @Nullable List<Long> lost)
        implements Description {
    /**
     * DDL that had committed by a position.
     *
     * @param digest of the server's log just before that, if it could be read
     */
    record Alteration(long position, @Nullable Long digest) {}

    /** Its copies may have missed {@link SpanningWrites}. Releases of cluster version 7 know no other. */
    private static final Integer UNREPAIRED = 1;

    /** A ledger of an edition that is not known here has every copy taken again. */
    private static final Integer EDITION = 2;

    private static final Codec<TableMapping> CODEC = Codec.of(TableMapping.class);

    TableMapping(
            long revision,
            String stamp,
            List<Followed> tables,
            @Nullable Long salt,
            List<TableNames.Claim> formerNames) {
        this(
                revision,
                stamp,
                tables,
                ClusterVersion.spoken() >= 8 ? EDITION : UNREPAIRED,
                salt,
                formerNames,
                null,
                null,
                null);
    }

    /** The log's, unless it has none yet, or was written by a release that kept less evidence. */
    static Optional<TableMapping> of(Standing log) {
        Origin origin = log.origin();
        return Optional.ofNullable(origin == null ? null : origin.tables()).map(TableMapping::decode);
    }

    static TableMapping decode(byte[] encoded) {
        return CODEC.decode(encoded);
    }

    /** Whether a release took these copies that may have got them wrong. */
    boolean isSuspect() {
        return !EDITION.equals(edition) && !UNREPAIRED.equals(edition);
    }

    /** Whether some of its tables are now to be copied afresh, for what an earlier release may have missed. */
    boolean needsRepair() {
        return UNREPAIRED.equals(edition) && ClusterVersion.spoken() >= 8;
    }

    TableMapping repaired() {
        return new TableMapping(revision, stamp, tables, EDITION, salt, formerNames, altered, alteredBefore, lost);
    }

    @Override
    public byte[] encode() {
        return CODEC.encode(this);
    }

    Layout layout() {
        return new Layout(stamp, tables.stream().map(Followed::published).toList());
    }

    @Override
    public Map<Long, List<Part>> parts() {
        return tables.stream().collect(Collectors.toMap(Followed::id, Followed::parts));
    }

    @Override
    public TableMapping redefining(Map<Long, Upstream> changed) {
        return with(tables.stream()
                .map(table -> table.with(changed.getOrDefault(table.id(), table.upstream())))
                .toList());
    }

    @Override
    public List<TableDef> definitions() {
        return tables.stream().map(Followed::table).toList();
    }

    TableMapping with(List<Followed> others) {
        boolean same = others.stream().map(Followed::table).toList().equals(definitions());
        return new TableMapping(
                revision + (same ? 0 : 1), stamp, others, edition, salt, formerNames, altered, alteredBefore, lost);
    }

    /** @param head how far the log has come */
    TableMapping after(Alteration latest, long head) {
        return new TableMapping(
                revision,
                stamp,
                tables,
                edition,
                salt,
                formerNames,
                latest,
                passedBy(head).orElse(null),
                lost);
    }

    /** With this witness on each table that is not one of these. */
    TableMapping witnessed(Upstream.Witness witness, List<TableDef> unchanged) {
        Set<TableDef> spared = Set.copyOf(unchanged);
        List<Followed> marked = tables.stream()
                .map(table -> spared.contains(table.table())
                        ? table
                        : table.with(table.upstream().witnessed(witness)))
                .toList();
        return new TableMapping(revision, stamp, marked, edition, salt, formerNames, altered, alteredBefore, lost);
    }

    TableMapping remembering(List<TableNames.Claim> names) {
        return new TableMapping(revision, stamp, tables, edition, salt, names, altered, alteredBefore, lost);
    }

    @Override
    public Set<Long> lostIdentities() {
        return lost == null ? Set.of() : Set.copyOf(lost);
    }

    /** With these among those that are lost. */
    TableMapping losing(Set<Long> identities) {
        List<Long> all = Stream.concat(lostIdentities().stream(), identities.stream())
                .distinct()
                .sorted()
                .toList();
        return new TableMapping(
                revision,
                stamp,
                tables,
                edition,
                salt,
                formerNames,
                altered,
                alteredBefore,
                all.isEmpty() ? null : all);
    }

    /** The last change of the log's tables that views may have shown. */
    static Optional<Alteration> shownIn(Standing log) {
        return of(log).flatMap(ledger -> ledger.passedBy(log.head()));
    }

    /** The position by which that had committed, or 0. */
    static long lastShownIn(Standing log) {
        return shownIn(log).map(Alteration::position).orElse(0L);
    }

    private Optional<Alteration> passedBy(long head) {
        return Stream.concat(Stream.ofNullable(altered), Stream.ofNullable(alteredBefore))
                .filter(each -> each.position() <= head)
                .findFirst();
    }
}
