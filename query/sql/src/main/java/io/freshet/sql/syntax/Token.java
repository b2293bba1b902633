package io.freshet.sql.syntax;

/**
 * A token and its place in the text.
 *
 * @param text a word folded to lower case, a string or quoted name without its quotes, a number in decimal
 */
record Token(Kind kind, String text, int start, int end) {
    enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        PARAMETER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** The text of a keyword or symbol. It is empty for other tokens, so a quoted name never passes for a keyword. */
    String syntax() {
        return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION ? text : "";
    }

    boolean is(String keywordOrSymbol) {
        return syntax().equals(keywordOrSymbol);
    }

    /** Whether this can name a table or column without a qualifier. */
    boolean isName() {
        return kind == Kind.QUOTED_NAME || (kind == Kind.WORD && Keywords.canBeName(text));
    }

    /** Whether this can follow AS or a dot, where even reserved words are names. */
    boolean isLabel() {
        return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
    }
}
