package io.freshet.kafka.feed;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Property;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.StampedEdits;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The declared tables that the log has taken up, each followed by its table of errors. */
record TopicTables(long revision, List<TableDef> definitions) implements Description {
    static final TopicTables NONE = new TopicTables(0, List.of());

    private static final Codec<TopicTables> CODEC = Codec.of(TopicTables.class);

    static TopicTables of(Origin origin) {
        return CODEC.decode(Check.notNull(origin.tables(), "the tables"));
    }

    /** Those of a catalog. A restore may have brought only one of a pair so far. */
    static List<TableDef> declaredIn(Catalog catalog, SourceDef source) {
        return catalog.tablesOf(source.name()).stream()
                .filter(table ->
                        catalog.tableOfRelation(declarationOf(table).partner()).isPresent())
                .toList();
    }

    /** Whether it has the same tables, in whichever copies. */
    boolean hasJust(List<TableDef> declared) {
        return declared.size() == definitions.size()
                && declared.stream().allMatch(table -> find(table.relation()).isPresent());
    }

    /** With just these tables. One that it lacks gets a copy with no rows, which has another id unless it has never had any. */
    TopicTables following(List<TableDef> declared, boolean forgotten, RandomGenerator random) {
        return with(declared.stream()
                .map(table -> find(table.relation())
                        .orElseGet(() ->
                                table.copiedAt() == Upstream.COPYING && !forgotten ? table : nextCopy(table, random)))
                .toList());
    }

    /** Whether the catalog wants rows to expire from a table whose views count on it to only grow. */
    boolean lacksExpiryOf(Catalog catalog) {
        return definitions.stream().anyMatch(table -> comesToExpire(table, catalog));
    }

    /** With those tables marked. Capture has their views planned again before it goes on. */
    TopicTables withExpiryOf(Catalog catalog) {
        return with(definitions.stream()
                .map(table -> comesToExpire(table, catalog)
                        ? table.with(upstreamOf(table).with(declarationOf(table).expiring()))
                        : table)
                .toList());
    }

    private static boolean comesToExpire(TableDef table, Catalog catalog) {
        return table.onlyGrows()
                && Property.Expiry.of(table.relation(), catalog).isPresent();
    }

    /** With a new copy of a table, and of its errors. */
    TopicTables copyingAgain(TableDef stale, RandomGenerator random) {
        return with(definitions.stream()
                .map(table -> table.id() == stale.id()
                                || table.relation() == declarationOf(stale).partner()
                        ? nextCopy(table, random)
                        : table)
                .toList());
    }

    /** As a revision that the catalog has yet to see. */
    TopicTables after(long seen) {
        return new TopicTables(Math.max(revision, seen) + 1, definitions);
    }

    /** Those that read topics. */
    List<TableDef> readers() {
        return definitions.stream().filter(TableDef::readsRecords).toList();
    }

    Optional<TableDef> find(long relation) {
        return definitions.stream()
                .filter(table -> table.relation() == relation)
                .findFirst();
    }

    TableDef errorsOf(TableDef table) {
        return find(declarationOf(table).partner()).orElseThrow();
    }

    @Override
    public Map<Long, List<Part>> parts() {
        Map<Long, List<Part>> parts = new HashMap<>();
        for (TableDef table : definitions) {
            parts.put(table.id(), List.of());
            parts.put(StampedEdits.tombstonesOf(table.id()), List.of());
        }
        return parts;
    }

    @Override
    public Set<Long> lostIdentities() {
        return Set.of();
    }

    @Override
    public TopicTables redefining(Map<Long, Upstream> tables) {
        return with(definitions.stream()
                        .map(table -> Optional.ofNullable(tables.get(table.id()))
                                .map(table::with)
                                .orElse(table))
                        .toList())
                .after(0);
    }

    @Override
    public byte[] encode() {
        return CODEC.encode(this);
    }

    private TopicTables with(List<TableDef> others) {
        return new TopicTables(revision, others);
    }

    private static TableDef nextCopy(TableDef table, RandomGenerator random) {
        return new TableDef(
                        Description.newId(random), table.source(), table.name(), table.columns(), table.primaryKey())
                .with(upstreamOf(table).nextCopy());
    }

    private static Upstream upstreamOf(TableDef table) {
        return Check.notNull(table.upstream(), "the table's upstream");
    }

    private static Declaration declarationOf(TableDef table) {
        return Check.notNull(table.declaration(), "the declaration");
    }
}
