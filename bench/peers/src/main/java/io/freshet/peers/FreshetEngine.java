package io.freshet.peers;

import io.freshet.catalog.Catalog;
import io.freshet.core.Hashing;
import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.Dataflow;
import io.freshet.dataflow.TableInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Freshet's dataflow, fed what a replica would send: the columns that it reads, with an update as two rows. */
final class FreshetEngine implements Engine {
    private static final int FILL_BATCH = 50_000;

    private final List<TableInput> inputs;
    private final List<Shop.Table> tables;
    private final Slices slices;

    FreshetEngine(View view, Shop shop) {
        Catalog catalog = Slices.define(Shop.SCHEMA + "CREATE MATERIALIZED VIEW v AS " + view.sql);
        Map<Long, Long> hints = new HashMap<>();
        for (Shop.Table table : shop.tables) {
            hints.put(catalog.table("s", table.name).orElseThrow().id(), (long) table.rows.size());
        }
        Dataflow dataflow = Dataflow.compile(List.copyOf(catalog.views()), List.of(), Slices.COUNT, hints);
        if (Boolean.getBoolean("explain")) {
            dataflow.explain().forEach(System.out::println);
        }
        this.inputs = dataflow.inputs();
        this.tables = shop.tables;
        this.slices = new Slices(dataflow, column -> view == View.JOIN3 && column == 0);
    }

    @Override
    public Runnable fill(Shop shop) {
        List<Runnable> work = new ArrayList<>();
        for (int input = 0; input < inputs.size(); input++) {
            List<long[]> rows = tables.get(placeOf(input)).rows;
            for (int from = 0; from < rows.size(); from += FILL_BATCH) {
                work.add(feed(
                        input,
                        rows.subList(from, Math.min(rows.size(), from + FILL_BATCH)).stream()
                                .map(row -> new Shop.Change(null, row))
                                .toList()));
                work.add(() -> slices.pass(true));
            }
        }
        return asStep(work);
    }

    @Override
    public Runnable step(List<List<Shop.Change>> changes) {
        List<Runnable> work = new ArrayList<>();
        for (int input = 0; input < inputs.size(); input++) {
            work.add(feed(input, changes.get(placeOf(input))));
        }
        return asStep(work);
    }

    private Runnable asStep(List<Runnable> work) {
        return () -> {
            work.forEach(Runnable::run);
            slices.completeStep();
        };
    }

    private int placeOf(int input) {
        return tables.stream()
                .map(table -> table.name)
                .toList()
                .indexOf(inputs.get(input).table().name());
    }

    private Runnable feed(int input, List<Shop.Change> changes) {
        RowBatch.Builder[] builders =
                Stream.generate(RowBatch::builder).limit(Slices.COUNT).toArray(RowBatch.Builder[]::new);
        Shop.Table table = tables.get(placeOf(input));
        List<Integer> columns = inputs.get(input).columns();
        RowBuilder row = new RowBuilder();
        for (Shop.Change change : changes) {
            RowBatch.Builder slice = builders[KeyRange.indexOf(Hashing.hash(change.id()), Slices.COUNT)];
            if (change.before() != null) {
                slice.add(-1, encode(table, columns, change.before(), row));
            }
            if (change.after() != null) {
                slice.add(1, encode(table, columns, change.after(), row));
            }
        }
        RowBatch[] batches =
                Arrays.stream(builders).map(RowBatch.Builder::build).toArray(RowBatch[]::new);
        return () -> slices.feed(input, batches);
    }

    private static RowBuilder encode(Shop.Table table, List<Integer> columns, long[] values, RowBuilder row) {
        row.clear();
        for (int column : columns) {
            if (table.isText(column)) {
                row.addText(Shop.REGIONS[(int) values[column]]);
            } else {
                row.addWord(values[column]);
            }
        }
        return row;
    }

    @Override
    public Tally tally() {
        return slices.tally;
    }

    @Override
    public String notes() {
        return "needed_mb=" + (slices.neededBytes() >> 20) + " files_mb=" + (slices.diskBytes() >> 20);
    }
}
