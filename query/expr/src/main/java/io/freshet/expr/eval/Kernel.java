package io.freshet.expr.eval;

import io.freshet.core.row.Effort;
import io.freshet.core.row.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One compiled node of an expression. It never changes a vector that it didn't make. */
interface Kernel {
    Vector run(Batch batch);

    /**
     * The rows to compute.
     *
     * @param places where in the columns they are; null if they are the first
     */
    record Batch(Vector[] columns, int @Nullable [] places, int rows, Bindings bindings, Effort.Tab effort) {
        Vector column(int index) {
            return places == null ? columns[index] : columns[index].gather(places, rows);
        }

        /** The first {@code count} of the chosen rows, which are in order. */
        Batch only(int[] chosen, int count) {
            if (count == rows) {
                return this;
            }
            int[] own = new int[count];
            for (int i = 0; i < count; i++) {
                own[i] = places == null ? chosen[i] : places[chosen[i]];
            }
            return new Batch(columns, own, count, bindings, effort);
        }

        /** The numbers of all its rows. */
        int[] all() {
            int[] all = new int[rows];
            Arrays.setAll(all, row -> row);
            return all;
        }
    }

    /**
     * A node's input. One that reads no column is computed for a single row, and its mask is 0 rather than -1, so
     * {@code row & mask} finds a row's value either way, without a branch.
     *
     * @param calls whether it holds a function or a cast, which can take any time and memory
     */
    record Operand(Kernel kernel, int mask, boolean calls) {
        Vector run(Batch batch) {
            batch.effort().add(mask != 0 ? batch.rows() : 1);
            return kernel.run(
                    mask != 0 ? batch : new Batch(batch.columns(), null, 1, batch.bindings(), batch.effort()));
        }
    }
}
