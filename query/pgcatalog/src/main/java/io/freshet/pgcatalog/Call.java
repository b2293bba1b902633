package io.freshet.pgcatalog;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ObjectNameType;
import java.util.List;
import java.util.Optional;

/** One call of a function of the catalogs. */
record Call(Search search, List<SqlType> types, List<Datum> arguments) {
    Image image() {
        return search.image();
    }

    int count() {
        return arguments.size();
    }

    boolean isText(int index) {
        return types.get(index).kind().isString();
    }

    String text(int index) {
        return arguments.get(index).text();
    }

    long number(int index) {
        return arguments.get(index).word();
    }

    long oid(int index) {
        return ObjectNameType.oid(arguments.get(index));
    }

    /** An argument that may be left out. */
    boolean isTrue(int index) {
        return index < count() && number(index) != 0;
    }

    /** One that is named must exist. */
    Optional<Relation> relation(int index) {
        return isText(index)
                ? Optional.of(search.relation(text(index))
                        .orElseThrow(() -> ObjectNames.missing(TypeKind.REGCLASS, text(index))))
                : image().relation(oid(index));
    }

    Optional<Routine> routine() {
        return Routine.find(image(), oid(0));
    }
}
