package io.freshet.expr.function;

import com.ibm.icu.text.UnicodeSet;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collation;
import io.freshet.expr.Datum;
import io.freshet.expr.Exprs;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.value.ArrayValues;
import java.util.ArrayList;
import java.util.List;

/** Functions on the enums, composites and collations that a followed database defines. */
public final class FollowedTypeFunctions {
    /** Whether each field of a composite is NULL, read from its text. */
    public static final String NULL_FIELDS = "$null_fields";

    /** A string as it is, or else the refusal whose message comes with it. */
    public static final String ASCII_ONLY = "$ascii_only";

    private FollowedTypeFunctions() {}

    static void define(Library library) {
        library.takingNulls("enum_first(anyenum) anyenum", a -> someLabels(a).getFirst());
        library.takingNulls("enum_last(anyenum) anyenum", a -> someLabels(a).getLast());
        library.takingNulls("enum_range(anyenum) anyarray", a -> ArrayValues.of(labels(a)));
        library.takingNulls("enum_range(anyenum, anyenum) anyarray", a -> {
            List<Datum> labels = labels(a);
            int start = a.isNull(0) ? 0 : Math.max(0, labels.indexOf(a.get(0)));
            int end = a.isNull(1) ? labels.size() : labels.indexOf(a.get(1)) + 1;
            return ArrayValues.of(labels.subList(start, Math.max(start, end)));
        });
        library.strict(Exprs.ORDERED + "(anyelement) anyelement", FollowedTypeFunctions::undisputed);
        library.strict(ASCII_ONLY + "(anyelement, text) anyelement", a -> {
            if (a.text(0).chars().anyMatch(c -> c > Byte.MAX_VALUE)) {
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, a.text(1));
            }
            return a.get(0);
        });
        library.strict(NULL_FIELDS + "(any) bool[]", a -> nullFields(a.text(0)));
    }

    private static Datum undisputed(Arguments a) {
        Collation collation = a.type(0).orderingCollation();
        String text = a.formatted(0);
        int at = a.remembered(collation.order().disputed(), set -> new UnicodeSet(set).freeze())
                .span(text, UnicodeSet.SpanCondition.NOT_CONTAINED);
        if (at < text.length()) {
            throw collation.dispute(Character.toString(text.codePointAt(at)));
        }
        return a.get(0);
    }

    private static List<Datum> labels(Arguments a) {
        TypeDetail.Enumeration type =
                (TypeDetail.Enumeration) Check.notNull(a.type(0).detail(), "an enum's labels");
        return type.labels().stream().map(Datum::of).toList();
    }

    private static List<Datum> someLabels(Arguments a) {
        List<Datum> labels = labels(a);
        if (labels.isEmpty()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "enum " + a.type(0) + " contains no values");
        }
        return labels;
    }

    /** The server writes nothing for a NULL, and quotes any field that is empty or holds a comma or a parenthesis. */
    private static Datum nullFields(String row) {
        List<Datum> nulls = new ArrayList<>();
        boolean quoted = false;
        for (int at = 1, start = 1; at < row.length(); at++) {
            char c = row.charAt(at);
            quoted ^= c == '"';
            if (!quoted && (c == ',' || c == ')')) {
                nulls.add(Datum.of(at == start));
                start = at + 1;
            }
        }
        return ArrayValues.of(nulls);
    }
}
