package io.freshet.mysql.log;

import java.util.function.Predicate;

/**
 * What a statement may have done to a database's tables, by their names. It only adds doubt: the catalog is compared all the same.
 *
 * @param changes their rows or their shapes
 * @param rebuilds writes them again, which computes their stored generated columns under its session's settings
 * @param vacates takes the name from its table, or gives it to one that had another
 */
public record Effect(Predicate<String> changes, Predicate<String> rebuilds, Predicate<String> vacates) {
    static final Effect NO_DOUBT = changing(_ -> false);
    static final Effect ON_ALL_ROWS = changing(_ -> true);
    static final Effect ANYTHING = new Effect(_ -> true, _ -> false, _ -> true);

    static Effect changing(Predicate<String> tables) {
        return new Effect(tables, _ -> false, _ -> false);
    }

    static Effect rebuilding(Predicate<String> tables) {
        return new Effect(_ -> false, tables, _ -> false);
    }

    Effect vacating(Predicate<String> tables) {
        return new Effect(changes, rebuilds, tables);
    }
}
