package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Exprs;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.Spellings;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Functions of any type. */
final class GenericFunctions {
    private GenericFunctions() {}

    static void define(Library library) {
        library.define(
                Exprs.KEY + "(numeric) numeric",
                new Body(GenericFunctions::key, true, (word, _) -> Numerics.trimWord(word)));
        library.strict(Exprs.KEY + "(anyelement) anyelement", GenericFunctions::key);
        library.takingNulls("greatest(anyelement...) anyelement", a -> extreme(a, 1));
        library.takingNulls("least(anyelement...) anyelement", a -> extreme(a, -1));
        library.takingNulls("num_nulls(any...) int4", a -> Datum.of(nulls(a)));
        library.takingNulls("num_nonnulls(any...) int4", a -> Datum.of(a.count() - nulls(a)));
        library.takingNulls(
                Builtins.READABLE + "(text, any) bool", a -> a.isNull(0) ? Datum.NULL : isReadable(a, () -> a.text(0)));
        library.takingNulls(
                Builtins.READABLE + "@" + Spellings.SINCE + "(text, any) bool",
                a -> a.isNull(0) ? Datum.NULL : isReadable(a, () -> Spellings.respell(a.text(0), a.type(1))));
        library.takingNulls(
                Builtins.RESPELLED + "(anyelement, any) anyelement",
                a -> !a.isNull(0) && a.type(0).isArray()
                        ? ArrayValues.map(
                                a.get(0),
                                text -> Spellings.respell(text, a.type(1).scalar()))
                        : Spellings.respell(a.get(0), a.type(1)));
    }

    /** What Freshet can't tell, or would exceed a limit to tell, stays an error. */
    private static Datum isReadable(Arguments a, Supplier<String> text) {
        try {
            a.valueType(1).parse(text.get());
            return Datum.TRUE;
        } catch (SqlException e) {
            if (!e.state().isDataException() && e.state() != SqlState.SYNTAX_ERROR) {
                throw e;
            }
            return Datum.FALSE;
        }
    }

    private static Datum key(Arguments a) {
        return a.valueType(0).key(a.get(0));
    }

    private static Datum extreme(Arguments a, int sign) {
        Datum best = Datum.NULL;
        for (int i = 0; i < a.count(); i++) {
            Datum value = a.get(i);
            if (!value.isNull() && (best.isNull() || sign * a.valueType(0).compare(value, best) > 0)) {
                best = value;
            }
        }
        return best;
    }

    private static long nulls(Arguments a) {
        return IntStream.range(0, a.count()).filter(a::isNull).count();
    }
}
