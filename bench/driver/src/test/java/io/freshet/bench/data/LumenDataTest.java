package io.freshet.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LumenDataTest {
    private static final LumenData DATA = LumenData.generate(1, 0.05);

    @Test
    void hasTheStatedNumberOfRows() {
        assertThat(DATA.rows(Table.CUSTOMERS).slots()).isEqualTo(20_000);
        assertThat(DATA.rows(Table.ORDERS).slots()).isEqualTo(200_000);
        assertThat(DATA.rows(Table.DEPOTS).slots()).isEqualTo(2000);
        assertThat(DATA.rows(Table.SHIPMENTS).slots()).isCloseTo(250_000, withinPercentage(1));
        assertThat(DATA.rows(Table.INCIDENTS).slots()).isCloseTo(20_000, withinPercentage(3));
        assertThat(DATA.rows(Table.TRUCKS).slots()).isEqualTo(10_000);
        assertThat(DATA.rows(Table.CAPACITY).slots()).isEqualTo(250 * 24);
    }

    @Test
    void hasTheStatedShape() {
        assertShare(Column.SHIPMENT_CARRIER_ID, Dice.HOT_CARRIER, 0.40);
        assertShare(Column.TRUCK_CARRIER_ID, Dice.HOT_CARRIER, 0.40);
        assertShare(Column.SHIPMENT_STATUS, Status.BOOKED, 0.08);
        assertShare(Column.SHIPMENT_STATUS, Status.IN_TRANSIT, 0.18);
        assertShare(Column.SHIPMENT_STATUS, Status.DELIVERED, 0.70);
        assertShare(Column.ORDER_STATUS, Status.CLOSED, 0.63);
        assertShare(Column.INCIDENT_RESOLVED, 0, 0.20);
        Rows shipments = DATA.rows(Table.SHIPMENTS);
        double late = share(
                shipments,
                slot -> shipments.get(slot, Column.SHIPMENT_STATUS) != Status.DELIVERED
                        && shipments.get(slot, Column.SHIPMENT_ETA) > shipments.get(slot, Column.SHIPMENT_PROMISED_AT));
        assertThat(late).isCloseTo(0.03, withinPercentage(5));
    }

    @Test
    void theSeedDecidesTheRows() {
        assertThat(firstShipments(7)).isEqualTo(firstShipments(7)).isNotEqualTo(firstShipments(8));
    }

    @Test
    void writesRowsAsCopyText() {
        StringBuilder line = new StringBuilder();
        Table.SHIPMENTS.appendLine(
                new int[] {9, 4, 1, Format.NULL, 3, 25, 0, 0, 12, 505, 86_461, 0, Format.NULL}, line);
        assertThat(line.toString())
                .isEqualTo(
                        "9\t4\t1\t\\N\t3\t25\tr01\tbooked\t12\t5.05\t2026-01-02 00:01:01\t2026-01-01 00:00:00\t\\N\n");
    }

    @Test
    void readsTheSchemaAndTheViews() {
        assertThat(Workload.LUMEN.createTables())
                .hasSize(Workload.LUMEN.tables().size());
        assertThat(Workload.LUMEN.views())
                .hasSize(600)
                .extracting(Workload.View::name)
                .containsAll(Workload.ALWAYS_EMPTY);
    }

    private static String firstShipments(long seed) {
        return LumenData.generate(seed, 0.001).rows(Table.SHIPMENTS).copyText(0, 100, Copy.ALONE);
    }

    private static void assertShare(Column column, int value, double expected) {
        Rows rows = DATA.rows(column.table());
        assertThat(share(rows, slot -> rows.get(slot, column) == value))
                .as("%s = %d", column, value)
                .isCloseTo(expected, withinPercentage(5));
    }

    private static double share(Rows rows, IntPredicate test) {
        return (double) IntStream.range(0, rows.slots()).filter(test).count() / rows.slots();
    }
}
