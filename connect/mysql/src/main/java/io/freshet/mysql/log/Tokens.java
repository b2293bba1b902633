package io.freshet.mysql.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A statement's words, parted as MySQL's own lexer parts them. Beyond either end is an empty one. */
final class Tokens {
    /** No statement that names tables needs more. An insert may have millions. */
    private static final int MOST = 100_000;

    private static final String PLAIN = "Q(?:[^Q]++|QQ)*+Q";
    private static final String ESCAPED = "Q(?:[^Q\\\\]++|\\\\.|QQ)*+Q";

    /** How a session's {@code sql_mode} has it read quotes. What is in double quotes counts as a name in any case. */
    enum Quoting {
        USUAL(ESCAPED, ESCAPED),
        ANSI_QUOTES(PLAIN, ESCAPED),
        NO_BACKSLASH_ESCAPES(PLAIN, PLAIN);

        private final Pattern pattern;

        Quoting(String inDouble, String inSingle) {
            this.pattern = Pattern.compile(
                    """
            (?<skipped>\\s++|/\\*(?!!).*?\\*/|(?:\\#|--(?=[\\x00-\\x20\\x7F]|\\z))[^\\n]*+)
            |(?<opening>/\\*!(?:\\d{6}(?=\\s)|\\d{5})?)
            |(?<name>`(?:[^`]++|``)*+`|%s)|(?<string>%s)|[\\w$\\x{80}-\\x{10FFFF}]++|.""".formatted(inDouble.replace('Q', '"'), inSingle.replace('Q', '\'')),
                    Pattern.DOTALL | Pattern.COMMENTS);
        }
    }

    /** Both are in lower case. As a word, a quoted name or a string is only a mark. */
    private record Token(String word, String name) {}

    private static final Token NONE = new Token("", "");

    private final List<Token> all = new ArrayList<>();
    private boolean whole = true;

    Tokens(String text, Quoting quoting) {
        Matcher token = quoting.pattern.matcher(text);
        // A comment that starts with /*! is run. The server spoils that mark in its log if it didn't run it.
        boolean inComment = false;
        for (int at = 0; whole && at < text.length(); ) {
            if (inComment && text.startsWith("*/", at)) {
                inComment = false;
                at += 2;
            } else if (token.find(at)) {
                inComment |= token.group("opening") != null;
                add(token);
                at = token.end();
            }
        }
        while (is(all.size() - 1, ";")) {
            all.removeLast();
        }
    }

    /** False if there are too many, a quote is left open, or it is not clear where a word ends. */
    boolean isWhole() {
        return whole;
    }

    int size() {
        return all.size();
    }

    boolean is(int at, String word) {
        return get(at).word.equals(word);
    }

    String name(int at) {
        return get(at).name;
    }

    /** Each is followed by a space. */
    String words(int from, int to) {
        StringBuilder words = new StringBuilder();
        all.subList(from, to).forEach(token -> words.append(token.word).append(' '));
        return words.toString();
    }

    private Token get(int at) {
        return at >= 0 && at < all.size() ? all.get(at) : NONE;
    }

    private void add(Matcher token) {
        if (token.group("string") != null) {
            all.add(new Token("'", ""));
        } else if (token.group("name") != null) {
            String quoted = token.group().toLowerCase(Locale.ROOT);
            String mark = quoted.substring(0, 1);
            all.add(new Token("`", quoted.substring(1, quoted.length() - 1).replace(mark + mark, mark)));
        } else if (token.group("skipped") == null && token.group("opening") == null) {
            String plain = token.group().toLowerCase(Locale.ROOT);
            all.add(new Token(plain, plain));
            // Some character sets have the no-break space part words, and others don't.
            whole = !"'\"`".contains(plain) && plain.indexOf('\u00A0') < 0;
        }
        whole &= all.size() < MOST;
    }
}
