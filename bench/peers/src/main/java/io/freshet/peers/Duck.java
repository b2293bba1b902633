package io.freshet.peers;

import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * Arguments: the changes in a step, the items, and the changes that {@link Race} times. Applies what it would, and then
 * computes each view from scratch on one thread. Its rows are the ones that every engine must end with.
 */
public final class Duck {
    private Duck() {}

    public static void main(String[] args) throws SQLException {
        int stepSize = Integer.parseInt(args[0]);
        Shop shop = new Shop(Integer.parseInt(args[1]));
        for (int made = 0; made < 2 * Integer.parseInt(args[2]); made += stepSize) {
            shop.step(stepSize);
        }
        try (DuckDBConnection duck = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duck.createStatement()) {
            sql.execute("SET autoinstall_known_extensions = false; SET threads = 1; CREATE SCHEMA s;"
                    + Shop.SCHEMA.replace(" PRIMARY KEY", ""));
            for (Shop.Table table : shop.tables) {
                load(duck, table);
            }
            for (View view : View.values()) {
                long best = Long.MAX_VALUE;
                for (int round = 0; round < 3; round++) {
                    long start = Meter.processNanos();
                    sql.execute("CREATE OR REPLACE TABLE answer AS " + view.sql);
                    best = Math.min(best, Meter.processNanos() - start);
                }
                System.out.printf(
                        "engine=duckdb view=%s step=%d warm_fill_ns=%.0f rows=%s%n",
                        view.name().toLowerCase(),
                        stepSize,
                        (double) best / Race.rowsRead(view, shop),
                        tally(sql.executeQuery("FROM answer")));
            }
        }
    }

    private static void load(DuckDBConnection duck, Shop.Table table) throws SQLException {
        try (DuckDBAppender out = duck.createAppender("s", table.name)) {
            for (long[] row : table.rows) {
                if (row != null) {
                    out.beginRow();
                    for (int column = 0; column < row.length; column++) {
                        if (table.isText(column)) {
                            out.append(Shop.REGIONS[(int) row[column]]);
                        } else {
                            out.append(row[column]);
                        }
                    }
                    out.endRow();
                }
            }
        }
    }

    private static Tally tally(ResultSet rows) throws SQLException {
        Tally tally = new Tally();
        int width = rows.getMetaData().getColumnCount();
        while (rows.next()) {
            long hash = 0;
            for (int column = 1; column <= width; column++) {
                hash = Tally.mix(
                        hash, rows.getObject(column) instanceof String text ? text.hashCode() : rows.getLong(column));
            }
            tally.add(hash, 1);
        }
        return tally;
    }
}
