package io.freshet.mysql.log;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads a statement only as far as it takes to say which tables' rows it may have changed, since the catalog doesn't show that. One whose
 * form is not known here may have changed them all.
 */
final class Statement {
    private static final Pattern ON_NO_ROWS = Pattern.compile(
            "(analyze|flush|grant|revoke|set (password|default role)|rename user"
                    + "|(create|alter) (database|schema)|alter instance|create (or replace )?(algorithm|definer|sql security|view)"
                    + "|alter (algorithm|definer|sql security)|(create|drop) temporary"
                    + "|(create|alter|drop) (undo )?(user|role|view|trigger|procedure|function|event|library|tablespace|spatial reference)) .*");

    /** Parts of {@code ALTER TABLE} that change no value, column or primary key. */
    private static final Pattern HARMLESS_CLAUSE = Pattern.compile(
            "(add ((constraint( [^ ()]+)? )?unique|fulltext|spatial|index|key)( [^ ()]+)* \\(.*\\)( using \\w+| (in)?visible)*"
                    + "|(drop|alter) (index|key) [^ ]+( (in)?visible)?|rename (index|key) [^ ]+ to [^ ]+"
                    + "|(algorithm|lock|auto_increment|comment)( =)? [^ ]+|(enable|disable) keys|force) ");

    private final Tokens tokens;
    private final String words;
    private final String own;
    private final boolean isInOwn;

    /** @param database the session's default, or empty */
    Statement(String database, Tokens tokens, String followed) {
        this.tokens = tokens;
        this.words = tokens.words(0, tokens.size());
        this.own = followed.toLowerCase(Locale.ROOT);
        this.isInOwn = database.equalsIgnoreCase(followed);
    }

    /**
     * Empty if it can have changed neither a table nor the catalog.
     *
     * @param readable false if only its first words can be relied on
     */
    Optional<Effect> effect(boolean readable) {
        if (words.startsWith("savepoint ")) {
            return Optional.empty();
        }
        if (ON_NO_ROWS.matcher(words).matches()) {
            return Optional.of(Effect.NO_DOUBT);
        }
        if (!readable || !tokens.isWhole()) {
            return Optional.of(
                    words.matches("[ \u00A0]*(drop|rename|alter)[ \u00A0].*") ? Effect.ANYTHING : Effect.ON_ALL_ROWS);
        }
        return isOfHost() ? Optional.empty() : Optional.of(effectOfReadable());
    }

    /** A trigger, a view or a function can lead to any table. Hosts write to the system's own, which have none. */
    private boolean isOfHost() {
        return !isInOwn
                && words.matches("(insert( ignore)? into|replace into|update|delete from) (mysql|`) \\. .*")
                && tokens.name(places(at -> tokens.is(at + 1, ".")).findFirst().orElseThrow())
                        .equals("mysql")
                && !has(at -> tokens.name(at).equals(own));
    }

    private Effect effectOfReadable() {
        Predicate<String> named = namesAt(at -> at > 0);
        if (words.matches("drop (database|schema) .*")) {
            return has(at -> at > 1 && tokens.name(at).equals(own)) ? Effect.ANYTHING : Effect.NO_DOUBT;
        }
        if (words.matches("(optimize|create (unique |fulltext |spatial )?index|drop index) .*")) {
            return tokens.name(2).equals("primary") ? Effect.changing(named) : Effect.rebuilding(named);
        }
        if (words.startsWith("create table ")) {
            return tokens.is(2, "if") ? Effect.NO_DOUBT : Effect.changing(namesAt(this::followsTable));
        }
        if (words.startsWith("alter table ")) {
            return effectOfAlter(namesAt(this::followsTable));
        }
        if (words.matches("(drop|rename) tables? .*")) {
            return Effect.changing(named).vacating(namesAt(at -> at > 1));
        }
        return words.matches("(truncate|repair) .*") ? Effect.changing(named) : Effect.ON_ALL_ROWS;
    }

    private Effect effectOfAlter(Predicate<String> altered) {
        if (hasOnlyHarmlessClauses()) {
            return Effect.rebuilding(altered);
        }
        IntPredicate renames = at -> tokens.is(at, "rename")
                && !(tokens.is(at + 1, "column") || tokens.is(at + 1, "index") || tokens.is(at + 1, "key"));
        if (!has(renames)) {
            return Effect.changing(altered);
        }
        // The new name may follow TO and its database's.
        return Effect.changing(altered)
                .vacating(altered.or(namesAt(at -> IntStream.range(at - 4, at).anyMatch(renames))));
    }

    private boolean followsTable(int at) {
        return tokens.is(at - 1, "table") || (tokens.is(at - 1, ".") && tokens.is(at - 3, "table"));
    }

    /** The followed database's tables that the words at some places may name, in any case. */
    private Predicate<String> namesAt(IntPredicate wanted) {
        Set<String> names = places(wanted)
                .filter(at -> !tokens.is(at + 1, "."))
                .filter(at -> tokens.is(at - 1, ".") ? tokens.name(at - 2).equals(own) : isInOwn)
                .mapToObj(tokens::name)
                .collect(Collectors.toSet());
        return table -> names.contains(table.toLowerCase(Locale.ROOT));
    }

    private boolean hasOnlyHarmlessClauses() {
        if (has(at -> tokens.name(at).equals("primary") || tokens.is(at, "partition"))) {
            return false;
        }
        int start = tokens.is(3, ".") ? 5 : 3;
        int depth = 0;
        for (int at = start; at <= tokens.size(); at++) {
            depth += tokens.is(at, "(") ? 1 : tokens.is(at, ")") ? -1 : 0;
            if (at == tokens.size() || (depth == 0 && tokens.is(at, ","))) {
                if (!HARMLESS_CLAUSE.matcher(tokens.words(start, at)).matches()) {
                    return false;
                }
                start = at + 1;
            }
        }
        return true;
    }

    private boolean has(IntPredicate wanted) {
        return places(wanted).findAny().isPresent();
    }

    private IntStream places(IntPredicate wanted) {
        return IntStream.range(0, tokens.size()).filter(wanted);
    }
}
