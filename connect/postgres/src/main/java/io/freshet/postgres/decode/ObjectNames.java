package io.freshet.postgres.decode;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Types such as {@code regclass} store an oid and write its object's name, so a copy of their text can go out of date. */
final class ObjectNames {
    /** The server writes a schema before every name but those of its own objects, which are never renamed. */
    private static final Pattern QUALIFIED_OR_NUMBER = Pattern.compile("\\.|(^|[{,])\\d");

    private ObjectNames() {}

    /** Null if the type's text depends only on the value. */
    static @Nullable Predicate<String> renamableIn(SqlType type) {
        if (!(type.scalar().detail() instanceof TypeDetail.Opaque opaque)) {
            return null;
        }
        if (!opaque.schema().equals("pg_catalog")) {
            return Boolean.TRUE.equals(opaque.holdsNames()) ? _ -> true : null;
        }
        if (opaque.name().matches("(regrole|regnamespace|aclitem).*")) {
            return _ -> true;
        }
        return opaque.name().startsWith("reg") ? QUALIFIED_OR_NUMBER.asPredicate() : null;
    }
}
