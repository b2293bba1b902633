package io.freshet.expr.eval;

import io.freshet.core.row.Vector;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.CallSite;
import io.freshet.expr.function.Conversions;
import io.freshet.expr.value.Times;
import java.util.ArrayList;
import java.util.List;

/** Turns each node of an expression into its kernel. */
final class KernelCompiler {
    /** From this many constants on, a hash lookup beats a comparison with each. */
    private static final int LEAST_HASHED = 3;

    private KernelCompiler() {}

    static Kernel.Operand compile(Expr written) {
        Expr expr = written instanceof Expr.Call call ? Builtins.specialise(call) : written;
        if (expr instanceof Expr.Or or && isMembership(or)) {
            return membership(or);
        }
        List<Kernel.Operand> operands = new ArrayList<>();
        int mask = expr instanceof Expr.Column ? -1 : 0;
        boolean calls = expr instanceof Expr.Call || expr instanceof Expr.Cast;
        for (Expr child : expr.children()) {
            operands.add(compile(child));
            mask |= operands.getLast().mask();
            calls |= operands.getLast().calls();
        }
        return new Kernel.Operand(kernel(expr, operands), mask, calls);
    }

    private static Kernel kernel(Expr expr, List<Kernel.Operand> operands) {
        return switch (expr) {
            case Expr.Column column -> batch -> batch.column(column.index());
            case Expr.Literal literal -> {
                Vector value = single(literal.value());
                yield _ -> value;
            }
            case Expr.Param param ->
                batch -> single(batch.bindings().parameters().get(param.index()));
            case Expr.Now _ ->
                batch -> single(Datum.of(Times.UNIX_EPOCH + batch.bindings().nowMicros()));
            case Expr.Call call when call.name().equals(Exprs.ERROR_OF) -> new ErrorOfKernel(operands.getFirst());
            case Expr.Call call -> call(call, operands);
            case Expr.Cast cast -> cast(cast, operands);
            case Expr.Compare compare ->
                new CompareKernel(compare.operator(), compare.left().type(), operands.get(0), operands.get(1));
            case Expr.And _ -> new JunctionKernel(operands, 0);
            case Expr.Or _ -> new JunctionKernel(operands, 1);
            case Expr.Not _ ->
                new CompareKernel(Comparison.EQUAL, SqlType.BOOLEAN, operands.get(0), compile(Exprs.FALSE));
            case Expr.IsNull _ -> new NullTestKernel(operands.getFirst());
            case Expr.Case _ -> new CaseKernel(operands);
            case Expr.Coalesce _ -> new CoalesceKernel(operands);
        };
    }

    private static Kernel call(Expr.Call call, List<Kernel.Operand> operands) {
        List<SqlType> types = call.arguments().stream().map(Expr::type).toList();
        if (!call.name().equals(Builtins.ANY) && !call.name().equals(Builtins.ALL)) {
            return new CallKernel(Builtins.body(call), new CallSite(types, call.type()), operands);
        }
        String symbol = ((Expr.Literal) call.arguments().getFirst()).value().text();
        boolean any = call.name().equals(Builtins.ANY);
        Expr left = new Expr.Column(0, types.get(1));
        Expr right = new Expr.Column(1, types.get(2).elementType());
        Comparison comparison = Comparison.ofSymbol(symbol);
        if (any && comparison == Comparison.EQUAL && operands.get(2).mask() == 0) {
            return MembershipKernel.ofArray(compile(Exprs.key(call.arguments().get(1))), operands.get(2), right.type());
        }
        Expr test = comparison != null
                ? new Expr.Compare(comparison, left, right)
                : new Expr.Call(symbol, List.of(left, right), SqlType.BOOLEAN);
        return new QuantifiedKernel(compile(test).kernel(), operands.get(1), operands.get(2), any ? 1 : 0);
    }

    private static Kernel cast(Expr.Cast cast, List<Kernel.Operand> operands) {
        SqlType from = cast.operand().type();
        if (Conversions.isRelabeling(from, cast.type())) {
            return operands.getFirst().kernel();
        }
        return new CallKernel(
                Conversions.body(from, cast.type(), cast.explicit()),
                new CallSite(List.of(from), cast.type()),
                operands);
    }

    /** Whether it is {@code x = constant OR x = constant OR ...}. */
    private static boolean isMembership(Expr.Or or) {
        return or.operands().size() >= LEAST_HASHED
                && or.operands().getFirst() instanceof Expr.Compare first
                && or.operands().stream()
                        .allMatch(operand -> operand instanceof Expr.Compare compare
                                && compare.operator() == Comparison.EQUAL
                                && compare.left().equals(first.left())
                                && compare.right() instanceof Expr.Literal literal
                                && !(literal.value() instanceof Datum.Failure));
    }

    private static Kernel.Operand membership(Expr.Or or) {
        Expr sought = or.operands().getFirst().children().getFirst();
        List<Datum> constants = or.operands().stream()
                .map(test -> ((Expr.Literal) test.children().getLast()).value())
                .toList();
        Kernel.Operand key = compile(Exprs.key(sought));
        return new Kernel.Operand(MembershipKernel.of(key, constants, sought.type()), key.mask(), key.calls());
    }

    private static Vector single(Datum value) {
        Vector vector = new Vector(1);
        value.setIn(vector, 0);
        return vector;
    }
}
