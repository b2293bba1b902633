package io.freshet.migrate;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of a catalog that is being edited, and how plans stand to them. */
final class EarlierTables {
    private final Release release;
    private final Predicate<String> isFollowed;
    private final Map<Long, TableDef> byId = new LinkedHashMap<>();

    EarlierTables(Release release, Predicate<String> isFollowed) {
        this.release = release;
        this.isFollowed = isFollowed;
    }

    Stream<TableDef> all() {
        return byId.values().stream();
    }

    List<TableDef> of(String source) {
        return all().filter(table -> table.source().equals(source)).toList();
    }

    Optional<TableDef> withId(long id) {
        return Optional.ofNullable(byId.get(id));
    }

    Optional<TableDef> named(String source, String name) {
        return all().filter(
                        table -> table.source().equals(source) && table.name().equals(name))
                .reduce((_, later) -> later);
    }

    void put(TableDef table) {
        byId.put(table.id(), table);
    }

    void remove(TableDef table) {
        byId.remove(table.id());
    }

    /** What grants know a table by. From 0.3.0 on, tables that 0.2.0 gave one identity went by their ids. */
    long relationOf(TableDef table) {
        boolean isShared = all().anyMatch(other -> other.relation() == table.relation() && other.id() != table.id());
        return release.isAtLeast(Release.V0_3) && isShared ? table.id() : table.relation();
    }

    boolean hasRelation(long relation) {
        return all().anyMatch(table -> table.relation() == relation)
                || withId(relation)
                        .filter(table -> relationOf(table) == relation)
                        .isPresent();
    }

    static boolean descends(TableDef later, TableDef earlier) {
        return earlier.columns().size() <= later.columns().size()
                && later.dropped().containsAll(earlier.dropped())
                && IntStream.range(0, earlier.columns().size())
                        .allMatch(place -> later.backfillOf(place).equals(earlier.backfillOf(place))
                                && (later.dropped().contains(place)
                                        || later.columns()
                                                .get(place)
                                                .equals(earlier.columns().get(place))));
    }

    static boolean reads(Plan plan, long table, int place) {
        return plan.reads(table)
                && ColumnUse.ofScans(plan).entrySet().stream()
                        .anyMatch(scan ->
                                scan.getKey().reads(table) && scan.getValue().get(place));
    }

    /** Whether a followed table that the plan reads itself no longer suits it. */
    boolean isStale(Plan plan) {
        List<TableDef> read = plan.find(Plan.TableScan.class).stream()
                .map(Plan.TableScan::table)
                .toList();
        return read.stream().anyMatch(this::isChanged)
                && ((read.stream().anyMatch(this::hasOtherRows) && ColumnUse.usesWholeRows(plan))
                        || ColumnUse.ofScans(plan).entrySet().stream()
                                .anyMatch(use -> use.getKey() instanceof Plan.TableScan(TableDef bound)
                                        && isChanged(bound)
                                        && isStale(bound, use.getValue())));
    }

    private boolean isChanged(TableDef bound) {
        return isFollowed.test(bound.source())
                && withId(bound.id())
                        .filter(now -> now.equals(bound)
                                && (!release.isAtLeast(Release.V0_3)
                                        || ColumnDef.labelIds(now.types()).equals(ColumnDef.labelIds(bound.types()))))
                        .isEmpty();
    }

    private boolean hasOtherRows(TableDef bound) {
        return withId(bound.id())
                .filter(now -> isStrict(now) && !now.visibleColumns().equals(bound.visibleColumns()))
                .isPresent();
    }

    private boolean isStale(TableDef bound, BitSet places) {
        TableDef now = byId.get(bound.id());
        return now == null
                || !now.heirs().equals(bound.heirs())
                || (isStrict(now) && hasOtherConventions(bound.upstream(), now.upstream()))
                || (release.isAtLeast(Release.V0_3) && !now.groupingKeys().containsAll(bound.groupingKeys()))
                || places.stream()
                        .anyMatch(place -> now.dropped().contains(place)
                                || (place < now.columns().size() && isRetyped(bound, now, place)));
    }

    private static boolean hasOtherConventions(@Nullable Upstream then, @Nullable Upstream now) {
        return then != null
                && now != null
                && !(Objects.equals(then.collation(), now.collation())
                        && Objects.equals(then.encoding(), now.encoding()));
    }

    private static boolean isRetyped(TableDef bound, TableDef now, int place) {
        SqlType type = now.columns().get(place).type();
        SqlType was = bound.columns().get(place).type();
        return !type.equals(was)
                || (isStrict(now)
                        && was.scalar().detail() instanceof TypeDetail.Enumeration labels
                        && !labels.isSameVersion(type.scalar().detail()));
    }

    /** Whether 0.3.0 described the table, which planned more views again than the releases before. */
    private static boolean isStrict(TableDef table) {
        return table.upstream() != null && Boolean.TRUE.equals(table.upstream().guardsWholeRows());
    }
}
