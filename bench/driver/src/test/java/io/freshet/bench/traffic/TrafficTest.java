package io.freshet.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.freshet.bench.data.Column;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Rows;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Plays a database that commits whatever is in flight in a random order. */
class TrafficTest {
    /** Long enough to replace every shipment and order three times. */
    private static final int COMMITS = 320_000;

    private final LumenData data = LumenData.generate(3, 0.002);
    private final Map<Table, Map<List<Integer>, int[]>> tables = new EnumMap<>(Table.class);
    private final Map<Integer, Integer> shipmentsOfOrder = new HashMap<>();
    private final Map<Integer, Integer> shipmentsOfCarrier = new HashMap<>();
    private final Map<Source, Integer> commits = new EnumMap<>(Source.class);

    @Test
    void keepsTheMixAndTheSizesAndNeverMakesAnOrphan() {
        for (Table table : Workload.LUMEN.tables()) {
            tables.put(table, new HashMap<>());
            Rows rows = data.rows(table);
            for (int slot = 0; slot < rows.slots(); slot++) {
                add(table, rows.row(slot));
            }
        }
        Traffic traffic = new Traffic(data);
        Random random = new Random(1);
        List<Commit> inFlight = new ArrayList<>();
        for (int i = 0; i < COMMITS; i++) {
            while (inFlight.size() < 40) {
                inFlight.add(traffic.next());
            }
            Collections.swap(inFlight, random.nextInt(inFlight.size()), inFlight.size() - 1);
            Commit commit = inFlight.removeLast();
            commit.changes().forEach(this::apply);
            commits.merge(commit.source(), 1, Integer::sum);
            inFlight.addAll(traffic.acknowledge(commit));
        }

        assertThat(commits.get(Source.ORDERS)).isCloseTo(COMMITS / 4, withinPercentage(3));
        assertThat(commits.get(Source.SHIPMENTS)).isCloseTo(COMMITS * 6 / 10, withinPercentage(3));
        assertThat(commits.get(Source.CARRIERS)).isCloseTo(COMMITS * 15 / 100, withinPercentage(3));
        assertThat(tables.get(Table.ORDERS).size()).isCloseTo(8000, withinPercentage(15));
        assertThat(tables.get(Table.SHIPMENTS).size()).isCloseTo(10_000, withinPercentage(15));
    }

    private void apply(Change change) {
        Table table = change.table();
        int[] row = change.row();
        assertThat(tables.get(table).remove(key(table, row))).isEqualTo(change.before());
        assertThat(change.after()).isNotEqualTo(change.before());
        if (table == Table.SHIPMENTS && change.before() != null) {
            countReferences(change.before(), -1);
        }
        if (!change.isDelete()) {
            add(table, row);
        }
        if (table == Table.SHIPMENTS) {
            assertExists(Table.ORDERS, row[Column.SHIPMENT_ORDER_ID.index()]);
            assertExists(Table.CARRIERS, row[Column.SHIPMENT_CARRIER_ID.index()]);
        } else if (change.isDelete() && table != Table.INCIDENTS) {
            Map<Integer, Integer> references = table == Table.ORDERS ? shipmentsOfOrder : shipmentsOfCarrier;
            assertThat(references.getOrDefault(row[0], 0)).isZero();
        }
    }

    private void add(Table table, int[] row) {
        tables.get(table).put(key(table, row), row);
        if (table == Table.SHIPMENTS) {
            countReferences(row, 1);
        }
    }

    private void countReferences(int[] shipment, int diff) {
        shipmentsOfOrder.merge(shipment[Column.SHIPMENT_ORDER_ID.index()], diff, Integer::sum);
        shipmentsOfCarrier.merge(shipment[Column.SHIPMENT_CARRIER_ID.index()], diff, Integer::sum);
    }

    private void assertExists(Table table, int id) {
        assertThat(tables.get(table).get(List.of(id))).as("%s %d", table, id).isNotNull();
    }

    private static List<Integer> key(Table table, int[] row) {
        return Arrays.stream(row, 0, table.key().size()).boxed().toList();
    }
}
