package io.freshet.expr.locale;

import com.ibm.icu.util.ULocale;
import io.freshet.expr.Collation;
import java.util.Optional;
import java.util.stream.Stream;

/** The collations that any PostgreSQL has, by their names. */
public final class Collations {
    private static final String ICU_SUFFIX = "-x-icu";

    private Collations() {}

    public static Optional<Collation> named(String name) {
        return switch (name) {
            case "C", "POSIX", "ucs_basic" -> Optional.of(bytewise(name, Collation.Provider.C));
            case "pg_c_utf8" -> Optional.of(bytewise(name, Collation.Provider.BUILTIN));
            case "pg_unicode_fast" -> Optional.of(bytewise(name, Collation.Provider.BUILTIN_FULL));
            case "C.utf8", "C.UTF-8" -> Optional.of(bytewise(name, Collation.Provider.GLIBC));
            case "unicode", "und" + ICU_SUFFIX -> Optional.of(of(name, Collation.Provider.ICU, "und", "und"));
            default ->
                name.endsWith(ICU_SUFFIX)
                        ? icu(name)
                        : GlibcOrder.tableOf(name).map(table -> of(name, Collation.Provider.GLIBC, table, name));
        };
    }

    /** That of a column of MySQL's. Under one that Freshet has no table for, nothing can be compared. Letters change case as in {@code pg_c_utf8}. */
    public static Collation ofMysql(String name) {
        if (name.equals("utf8mb4_0900_bin")) {
            return bytewise(name, Collation.Provider.BUILTIN);
        }
        return new Collation(
                name,
                MysqlOrder.tableOf(name)
                        .map(table -> Collation.Order.of(Collation.Provider.MYSQL, table, "", 0))
                        .orElse(Collation.Order.UNKNOWN),
                Collation.Letters.of(Collation.Provider.BUILTIN),
                false);
    }

    private static Optional<Collation> icu(String name) {
        String tag = name.substring(0, name.length() - ICU_SUFFIX.length());
        return Stream.of(ULocale.getAvailableLocales())
                .filter(locale -> locale.toLanguageTag().equals(tag))
                .findFirst()
                .map(_ -> of(name, Collation.Provider.ICU, tag, tag));
    }

    private static Collation bytewise(String name, Collation.Provider letters) {
        return new Collation(name, Collation.Order.BYTES, Collation.Letters.of(letters), true);
    }

    private static Collation of(String name, Collation.Provider provider, String order, String letters) {
        return new Collation(
                name, Collation.Order.of(provider, order, "", 0), new Collation.Letters(provider, letters, 0), true);
    }
}
