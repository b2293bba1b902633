package io.freshet.e2e.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** Draws one of the ways in which a client may send a statement. They all mean the same to MySQL. */
final class Spelling {
    private static final List<String> GAPS = List.of(
            " ", " ", "\n", "\t", " /* it's */ ", "\n--\n", " --\n", " -- `a\n", " # \"a\n", " /*!99999 DROP */ ");
    private static final List<String> ENDS = List.of("", "", ";", "; -- done", " /* done */", ";\n--");

    private Spelling() {}

    /**
     * The statements of a session that sends it.
     *
     * @param statement has {@code $} before each name of a table of {@code shop}, and a space only where a comment may be
     */
    static String[] of(String statement, Random random) {
        boolean isInShop = random.nextBoolean();
        boolean hasAnsiQuotes = random.nextInt(4) == 0;
        boolean isLatin1 = random.nextInt(3) == 0;
        StringBuilder text = new StringBuilder(draw(GAPS, random));
        for (String word : statement.split(" ", -1)) {
            if (word.startsWith("$")) {
                String quote = hasAnsiQuotes ? "\"" : "`";
                text.append(isInShop && random.nextBoolean() ? "" : draw(List.of("shop.", "`shop` . "), random));
                text.append(quote).append(word.substring(1)).append(quote);
            } else {
                text.append(random.nextInt(8) == 0 ? "/*!80000 " + word + " */" : word);
            }
            text.append(draw(GAPS, random));
        }
        text.append(draw(ENDS, random));
        String charset = isLatin1 ? "latin1" : "utf8mb4";
        List<String> session = new ArrayList<>(List.of(
                isInShop ? "USE shop" : "USE other",
                "SET NAMES " + charset,
                "SET sql_mode = '" + (hasAnsiQuotes ? "ANSI_QUOTES" : "") + "'"));
        // The test's own client would end the statement at its semicolon, and sends only UTF-8.
        session.add("SET @text = _%s X'%s'"
                .formatted(charset, HexFormat.of().formatHex(text.toString().getBytes(isLatin1 ? ISO_8859_1 : UTF_8))));
        session.add("PREPARE drawn FROM @text; EXECUTE drawn");
        return session.toArray(String[]::new);
    }

    static <T> T draw(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
