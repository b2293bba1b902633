package io.freshet.bench.drive;

import io.freshet.bench.data.Batch;
import io.freshet.bench.data.Table;
import java.util.Locale;

/** One statement over all the rows of a {@link Batch}. */
public enum BigStatement {
    COPY("COPY %s FROM STDIN"),
    /** Most of the views that have a booked shipment show its weight, or add it up. */
    UPDATE("UPDATE %s SET weight_kg = weight_kg + 1 WHERE " + Batch.CONDITION),
    DELETE("DELETE FROM %s WHERE " + Batch.CONDITION);

    private final String sql;

    BigStatement(String sql) {
        this.sql = sql.formatted(Table.SHIPMENTS.qualifiedName());
    }

    String sql() {
        return sql;
    }

    /** The name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
