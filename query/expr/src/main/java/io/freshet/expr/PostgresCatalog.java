package io.freshet.expr;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The names that PostgreSQL has built in, so that the use of one that Freshet lacks is told from a mistake. */
public final class PostgresCatalog {
    /** The words of each line of {@code postgres-catalog.txt} after its first two, by those. */
    private static final Map<String, String> ENTRIES =
            Resources.lines(PostgresCatalog.class, "postgres-catalog.txt").stream()
                    .map(line -> (line + " ").split(" ", 3))
                    .collect(Collectors.toMap(words -> words[0] + " " + words[1], words -> words[2]));

    /**
     * PostgreSQL 18's {@code SELECT lower(name) FROM pg_settings}, and the six that it hides there, such as {@code role}. They are
     * kept apart from the catalog, since a minor release may add one.
     */
    private static final Set<String> SETTINGS =
            Set.copyOf(Resources.lines(PostgresCatalog.class, "postgres-settings.txt"));

    private PostgresCatalog() {}

    public static boolean hasRelation(String schema, String name) {
        return ENTRIES.containsKey("relation " + schema + "." + name);
    }

    /** Whether there is a setting of this name, which must be in lower case. */
    public static boolean hasSetting(String name) {
        return SETTINGS.contains(name);
    }

    /** A type's {@code typcategory}, if there is such a type. Only a schema other than {@code pg_catalog} is part of its name. */
    public static Optional<Character> categoryOf(String type) {
        return Optional.ofNullable(ENTRIES.get("type " + type)).map(category -> category.charAt(0));
    }

    /** The parameters of each overload of a function or operator, as in {@code (text,any...)}. */
    public static List<String> overloads(String name) {
        return words("function " + name);
    }

    private static List<String> words(String key) {
        String words = ENTRIES.get(key);
        return words == null ? List.of() : List.of(words.split(" "));
    }
}
