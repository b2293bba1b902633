package io.freshet.e2e.simulation.capture;

import io.freshet.connect.api.Description;
import io.freshet.connect.api.Part;
import io.freshet.core.codec.Codec;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** A {@link ModelCluster}'s tables as its connector last saw them. */
record ModelDescription(long revision, List<Entry> entries) implements Description {
    static final Codec<ModelDescription> CODEC = Codec.of(ModelDescription.class);
    static final ModelDescription NONE = new ModelDescription(0, List.of());

    record Entry(TableDef table, int generation, int stamp, boolean swapped, List<Part> parts) {}

    /** A table keeps its id unless its values have been changed. */
    ModelDescription following(String source, Collection<ModelTable> tables, RandomGenerator random) {
        return with(tables.stream()
                .map(table -> new Entry(
                        entries.stream()
                                .filter(known -> known.table.name().equals(table.name())
                                        && known.generation == table.generation())
                                .map(Entry::table)
                                .findFirst()
                                .orElseGet(() -> define(source, table, random)),
                        table.generation(),
                        table.stamp(),
                        table.swapped(),
                        table.parts()))
                .toList());
    }

    Entry named(String name) {
        return entries.stream()
                .filter(entry -> entry.table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    Optional<Entry> withId(long id) {
        return entries.stream().filter(entry -> entry.table.id() == id).findFirst();
    }

    @Override
    public List<TableDef> definitions() {
        return entries.stream().map(Entry::table).toList();
    }

    @Override
    public Map<Long, List<Part>> parts() {
        return entries.stream().collect(Collectors.toMap(entry -> entry.table.id(), Entry::parts));
    }

    @Override
    public Set<Long> lostIdentities() {
        return Set.of();
    }

    @Override
    public ModelDescription redefining(Map<Long, Upstream> tables) {
        return with(entries.stream()
                .map(entry -> new Entry(
                        entry.table.with(tables.getOrDefault(entry.table.id(), entry.table.upstream())),
                        entry.generation,
                        entry.stamp,
                        entry.swapped,
                        entry.parts))
                .toList());
    }

    @Override
    public byte[] encode() {
        return CODEC.encode(this);
    }

    private ModelDescription with(List<Entry> others) {
        return new ModelDescription(
                revision + (others.stream().map(Entry::table).toList().equals(definitions()) ? 0 : 1), others);
    }

    private static TableDef define(String source, ModelTable table, RandomGenerator random) {
        long relation = Description.LEAST_ID + Integer.toUnsignedLong((source + table.name()).hashCode());
        List<ColumnDef> columns = List.of(
                new ColumnDef("k", SqlType.INT8, table.keyed(), null),
                ColumnDef.of("v", SqlType.INT8),
                ColumnDef.of("doc", SqlType.INT8));
        return new TableDef(
                        Description.newId(random),
                        source,
                        table.name(),
                        columns,
                        table.keyed() ? List.of(0) : List.of())
                .with(new Upstream(
                        relation, List.of(1L, 2L, 3L), 0, Upstream.COPYING, false, Upstream.Heirs.NONE, null, null));
    }
}
