package io.freshet.expr.value;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Counts the effort of reading JSON, and the memory of the tree that is built from it, which can be twenty times the text's. */
final class MeteredParser extends JsonParserDelegate {
    private static final int STEPS_OF_A_TOKEN = 16;

    private final Effort.Tab effort = new Effort.Tab();
    private long treeBytes;

    /** @param textBytes what the text takes, in all its copies */
    MeteredParser(JsonParser parser, long textBytes) {
        super(parser);
        this.treeBytes = textBytes;
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
        JsonToken token = super.nextToken();
        if (token != null) {
            effort.add(STEPS_OF_A_TOKEN);
            if (token.isNumeric()) {
                Numerics.charge(getTextLength());
            }
            treeBytes += bytesOf(token);
            Allowance.require(treeBytes);
        }
        return token;
    }

    private static int bytesOf(JsonToken token) {
        return switch (token) {
            case START_OBJECT -> 160;
            case START_ARRAY, FIELD_NAME -> 96;
            case VALUE_STRING, VALUE_NUMBER_FLOAT -> 64;
            case VALUE_NUMBER_INT -> 24;
            case END_OBJECT, END_ARRAY -> 0;
            default -> 8;
        };
    }
}
