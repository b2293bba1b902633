package io.freshet.sql.syntax;

import io.freshet.expr.function.Identifiers;
import io.freshet.plan.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Rewrites the qualifiers of columns that name a schema, as in {@code schema.relation.column}. */
public final class Qualifiers {
    private Qualifiers() {}

    /** The text, with each of these relations' qualifiers replaced by its alias. A database before one goes too. */
    public static String replace(String text, Map<QualifiedName, String> aliases) {
        List<Token> tokens = Lexer.tokenize(text);
        StringBuilder result = new StringBuilder();
        int at = 0;
        for (int i = 0; i + 4 < tokens.size(); i++) {
            String alias = aliases.get(
                    new QualifiedName(tokens.get(i).text(), tokens.get(i + 2).text()));
            if (alias != null
                    && tokens.get(i).start() >= at
                    && tokens.get(i + 1).is(".")
                    && tokens.get(i + 3).is(".")) {
                int first = i >= 2 && tokens.get(i - 1).is(".") ? i - 2 : i;
                result.append(text, at, tokens.get(first).start()).append(' ').append(Identifiers.quote(alias));
                at = tokens.get(i + 2).end();
            }
        }
        return result.append(text, at, text.length()).toString();
    }

    /** Whether no column is qualified by this relation's name alone. */
    public static boolean isOnlyUsedWithSchema(String text, QualifiedName relation) {
        List<Token> tokens = Lexer.tokenize(text);
        return IntStream.range(1, tokens.size() - 1)
                .noneMatch(i -> tokens.get(i).text().equals(relation.name())
                        && tokens.get(i + 1).is(".")
                        && !tokens.get(i - 1).is("."));
    }
}
