package io.freshet.sql.syntax;

/** How tightly operators bind, loosest first, as in PostgreSQL's grammar. */
enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    /** BETWEEN, IN, LIKE, ILIKE and SIMILAR. */
    MEMBERSHIP,
    /** Every operator that is not named here, such as {@code ||}. */
    OTHER,
    ADDITION,
    MULTIPLICATION,
    POWER,
    AT_TIME_ZONE,
    COLLATE,
    SIGN,
    CAST;

    /** The precedence of the infix or postfix operator that these two tokens begin, or NONE. */
    static Precedence of(Token first, Token second) {
        return switch (first.syntax()) {
            case "or" -> OR;
            case "and" -> AND;
            case "is", "isnull", "notnull" -> IS;
            case "=", "<>", "<", "<=", ">", ">=" -> COMPARISON;
            case "not" -> isMembership(second) ? MEMBERSHIP : NONE;
            case "operator" -> second.is("(") ? OTHER : NONE;
            case "+", "-" -> ADDITION;
            case "*", "/", "%" -> MULTIPLICATION;
            case "^" -> POWER;
            case "at" -> second.is("time") || second.is("local") ? AT_TIME_ZONE : NONE;
            case "collate" -> COLLATE;
            case "::", "[" -> CAST;
            default ->
                first.kind() == Token.Kind.OPERATOR
                        ? OTHER
                        : isMembership(first) && (!first.is("similar") || second.is("to")) ? MEMBERSHIP : NONE;
        };
    }

    private static boolean isMembership(Token token) {
        return switch (token.syntax()) {
            case "between", "in", "like", "ilike", "similar" -> true;
            default -> false;
        };
    }
}
