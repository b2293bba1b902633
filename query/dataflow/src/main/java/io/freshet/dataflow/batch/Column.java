package io.freshet.dataflow.batch;

import io.freshet.core.row.Vector;
import org.jspecify.annotations.Nullable;

/** A chunk's column, which is gathered from another only when it is first read. */
public abstract sealed class Column {
    public static Column of(Vector values) {
        return new Ready(values);
    }

    public abstract Vector values();

    /** The values at the first {@code count} of these rows, where a negative row is NULL. */
    public Column gather(int[] rows, int count) {
        return new Gathered(this, rows, count);
    }

    private static final class Ready extends Column {
        private final Vector values;

        Ready(Vector values) {
            this.values = values;
        }

        @Override
        public Vector values() {
            return values;
        }
    }

    private static final class Gathered extends Column {
        private final Column source;
        private final int[] rows;
        private final int count;
        private @Nullable Vector values;

        Gathered(Column source, int[] rows, int count) {
            this.source = source;
            this.rows = rows;
            this.count = count;
        }

        @Override
        public Vector values() {
            if (values == null) {
                values = source.values().gather(rows, count);
            }
            return values;
        }
    }
}
