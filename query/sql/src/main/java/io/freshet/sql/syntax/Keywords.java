package io.freshet.sql.syntax;

import io.freshet.expr.function.Identifiers;
import java.util.Set;

/** The classes of PostgreSQL's keywords that restrict where a word can be a name. */
final class Keywords {
    private static final Set<String> LABELS_AFTER_AS_ONLY = Identifiers.words("""
            array as char character create day except fetch filter for from grant group having hour intersect into
            isnull limit minute month notnull offset on order over overlaps precision returning second to union
            varying where window with within without year""");

    private Keywords() {}

    static boolean canBeName(String word) {
        return Identifiers.canBeName(word);
    }

    static boolean canBeFunction(String word) {
        return Identifiers.canBeFunction(word);
    }

    static boolean canBeBareLabel(String word) {
        return !LABELS_AFTER_AS_ONLY.contains(word);
    }
}
