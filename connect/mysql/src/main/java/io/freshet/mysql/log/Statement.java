package io.freshet.mysql.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.mysql.server.Packets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A statement that the log has as text. It is read only as far as it takes to say which tables it may have changed. In doubt that is all of them. */
final class Statement {
    /** What it may have done to a database. */
    sealed interface Effect {
        record None() implements Effect {}

        /**
         * It may have made tables, or let them be read, and changed these.
         *
         * @param names in lower case
         */
        record OnTables(Set<String> names) implements Effect {}

        /**
         * It may have written these tables again, which computes their stored generated columns under its session's settings.
         *
         * @param names in lower case
         */
        record Rebuilt(Set<String> names) implements Effect {}

        record OnAll() implements Effect {}
    }

    /** A comment that starts with {@code /*!} is run. Under {@code ANSI_QUOTES} a string in double quotes is a name. */
    private static final Pattern TOKEN = Pattern.compile("""
            (?<skipped>\\s++|/\\*!\\d*+|\\*/|/\\*.*?\\*/|(?:\\#|--\\s)[^\\n]*+)
            |`(?<name>(?:[^`]++|``)*+)`|"(?<quoted>(?:[^"]++|"")*+)"|'(?:[^'\\\\]++|\\\\.|'')*+'|[\\w$\\x{80}-\\x{10FFFF}]++|.""", Pattern.DOTALL | Pattern.COMMENTS);

    /** No statement that names tables needs more. An insert may have millions. */
    private static final int MOST_TOKENS = 100_000;

    private static final Pattern HARMLESS = Pattern.compile(
            "(analyze|flush|savepoint|set (password|default role)|rename user"
                    + "|(create|alter) (database|schema)|alter instance|create (or replace )?(algorithm|definer|sql security|view)"
                    + "|alter (algorithm|definer|sql security)|drop temporary"
                    + "|(create|alter|drop) (undo )?(user|role|view|trigger|procedure|function|event|library|tablespace|spatial)) .*");

    /** Parts of {@code ALTER TABLE} that change no value, column or primary key. */
    private static final Pattern HARMLESS_CLAUSE =
            Pattern.compile("(add (unique|fulltext|spatial|index|key)( [^ ()]+)* \\(.*\\)( using \\w+| (in)?visible)*"
                    + "|(drop|alter) (index|key) [^ ]+( (in)?visible)?|rename (index|key) [^ ]+ to [^ ]+"
                    + "|(algorithm|lock|auto_increment|comment)( =)? [^ ]+|(enable|disable) keys|force) ");

    /** @param word as a keyword is matched: in lower case, and only a mark for a quoted name or a string */
    private record Token(String word, String name) {}

    private final String database;
    private final String text;
    private final boolean whole;
    private final List<Token> tokens = new ArrayList<>();

    /** @param database the session's default, or empty */
    Statement(String database, String text, boolean whole) {
        this.database = database;
        this.text = text;
        this.whole = whole;
    }

    static Statement of(Event event) {
        ByteBuffer body = event.body();
        int start = body.position();
        int nameLength = Byte.toUnsignedInt(body.get(start + 8));
        int name = start + 13 + Short.toUnsignedInt(body.getShort(start + 11));
        int text = name + nameLength + 1;
        return new Statement(
                new String(Packets.arrayOf(body), name, nameLength, UTF_8),
                new String(Packets.arrayOf(body), text, body.limit() - text, UTF_8),
                event.whole());
    }

    /** The server itself writes those that begin and end transactions, always alike. */
    String text() {
        return text;
    }

    Effect effectOn(String followed) {
        String own = followed.toLowerCase(Locale.ROOT);
        boolean readable = tokenize() && whole;
        String words = words(0, tokens.size());
        if (HARMLESS.matcher(words).matches()) {
            return new Effect.None();
        }
        if (words.matches("(optimize|create (unique |fulltext |spatial )?index) .*")) {
            return rebuilt(own);
        }
        if (words.matches("(grant|revoke) .*")) {
            return new Effect.OnTables(Set.of());
        }
        // The client's character set may be another.
        if (!readable || text.indexOf('\uFFFD') >= 0) {
            return new Effect.OnAll();
        }
        boolean concerned = database.equalsIgnoreCase(own) || tokens.stream().anyMatch(token -> token.name.equals(own));
        if (words.matches("drop (database|schema) .*")) {
            return tokens.getLast().name.equals(own) ? new Effect.OnAll() : new Effect.None();
        }
        if (words.matches("((create|alter|drop|rename|repair) tables?|truncate|drop index) .*")) {
            return concerned ? effectOfDdl(words, own) : new Effect.None();
        }
        // A trigger, a view or a function can lead to any table. Hosts write to the system's own, which have none.
        return !concerned
                        && words.matches("(insert( ignore)? into|replace into|update|delete from) (mysql|`) \\. .*")
                        && isOfSystem()
                ? new Effect.None()
                : new Effect.OnAll();
    }

    private boolean isOfSystem() {
        return tokens.get(indexOf(".") - 1).name.equals("mysql");
    }

    private Effect effectOfDdl(String words, String own) {
        if (words.startsWith("create")) {
            return new Effect.OnTables(Set.of());
        }
        if (words.startsWith("drop index") && !tokens.get(2).name.equals("primary")) {
            return rebuilt(own);
        }
        if (!words.startsWith("alter")) {
            return new Effect.OnTables(namesAt(IntStream.range(1, tokens.size()), own));
        }
        return hasOnlyHarmlessClauses()
                ? rebuilt(own)
                : new Effect.OnTables(namesAt(
                        IntStream.range(2, tokens.size())
                                .filter(at ->
                                        isWord(at - 1, "table") || (isWord(at - 1, ".") && isWord(at - 3, "table"))),
                        own));
    }

    private Effect rebuilt(String own) {
        return new Effect.Rebuilt(namesAt(IntStream.range(1, tokens.size()), own));
    }

    private Set<String> namesAt(IntStream places, String own) {
        return Set.copyOf(places.filter(at -> !isWord(at + 1, "."))
                .filter(at ->
                        isWord(at - 1, ".") ? tokens.get(at - 2).name.equals(own) : database.equalsIgnoreCase(own))
                .mapToObj(at -> tokens.get(at).name)
                .toList());
    }

    /** With a backslash, where a string ends depends on the session's {@code sql_mode}. */
    private boolean hasOnlyHarmlessClauses() {
        if (text.contains("\\")
                || tokens.stream().anyMatch(token -> token.name.equals("primary") || token.word.equals("partition"))) {
            return false;
        }
        int start = isWord(3, ".") ? 5 : 3;
        int depth = 0;
        for (int at = start; at <= tokens.size(); at++) {
            depth += isWord(at, "(") ? 1 : isWord(at, ")") ? -1 : 0;
            if (at == tokens.size() || (depth == 0 && isWord(at, ","))) {
                if (!HARMLESS_CLAUSE.matcher(words(start, at)).matches()) {
                    return false;
                }
                start = at + 1;
            }
        }
        return true;
    }

    /** Returns false if there are too many. */
    private boolean tokenize() {
        Matcher token = TOKEN.matcher(text);
        tokens.clear();
        while (tokens.size() < MOST_TOKENS && token.find()) {
            if (token.group("skipped") == null) {
                String plain = token.group().toLowerCase(Locale.ROOT);
                String mark = plain.substring(0, 1);
                boolean isName = token.group("name") != null || token.group("quoted") != null;
                tokens.add(
                        isName
                                ? new Token(
                                        "`",
                                        plain.substring(1, plain.length() - 1).replace(mark + mark, mark))
                                : mark.equals("'") ? new Token(mark, "") : new Token(plain, plain));
            }
        }
        return tokens.size() < MOST_TOKENS;
    }

    /** Each is followed by a space. */
    private String words(int from, int to) {
        StringBuilder words = new StringBuilder();
        tokens.subList(from, to).forEach(token -> words.append(token.word).append(' '));
        return words.toString();
    }

    private int indexOf(String word) {
        return tokens.stream().map(Token::word).toList().indexOf(word);
    }

    private boolean isWord(int at, String word) {
        return at >= 0 && at < tokens.size() && tokens.get(at).word.equals(word);
    }
}
