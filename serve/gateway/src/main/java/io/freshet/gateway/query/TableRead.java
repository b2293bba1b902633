package io.freshet.gateway.query;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.Conditions;
import io.freshet.source.Operation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** One execution's read of a table, wherever it is answered. */
record TableRead(Input.Table input, Bindings bindings) {
    private static final long LEAST_BYTES = 1024;

    static TableRead ofAllRows(TableDef table, BitSet columns) {
        return new TableRead(Input.Table.of(table, columns, Exprs.TRUE, Evaluator.compile(Exprs.TRUE)), Bindings.NONE);
    }

    TableDef table() {
        return input.scan().table();
    }

    /** A read of all that this one depends on, which can't fail on a row. */
    TableRead unfailing() {
        BitSet columns = new BitSet();
        Arrays.stream(input.columns()).forEach(columns::set);
        Expr where = Exprs.and(Exprs.conjuncts(input.scan().where()).stream()
                .filter(part -> !Conditions.canFail(part))
                .toList());
        return new TableRead(Input.Table.of(table(), columns, where, Evaluator.compile(where)), bindings);
    }

    ReplicaScan at(long position) {
        return new ReplicaScan(input, bindings, position);
    }

    /** The same read at the primary, as it is now. It gives only a digest. */
    Operation digesting() {
        return new Operation.Read(input.scan(), Constants.encode(bindings), bindings.nowMicros(), true);
    }

    /** A read of the same rows at the primary, which computes and returns nothing of them. */
    Operation watching() {
        Operation.Scan scan = new Operation.Scan(
                table(), input.scan().where(), List.of(), input.scan().limit());
        return new Operation.Read(scan, Constants.encode(bindings), bindings.nowMicros(), true);
    }

    /** About the memory that it takes to remember it. */
    long byteSize() {
        return LEAST_BYTES + Constants.encode(bindings).length;
    }
}
