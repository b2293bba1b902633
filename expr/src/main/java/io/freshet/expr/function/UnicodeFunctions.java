package io.freshet.expr.function;

import com.ibm.icu.text.Normalizer2;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Errors;
import java.util.List;

/** Unicode's normal forms. */
final class UnicodeFunctions {
    private UnicodeFunctions() {}

    static void define(Library library) {
        List<String> optionalForm = List.of("", ", text");
        library.strict("normalize(text#) text", optionalForm, a -> Datum.of(form(a).normalize(a.text(0))));
        library.strict("is_normalized(text#) bool", optionalForm, a -> Datum.of(form(a).isNormalized(a.text(0))));
    }

    private static Normalizer2 form(Arguments a) {
        Errors.checkValueSize(4L * a.bytes(0).length);
        return switch (Ascii.upper(a.textOr(1, "NFC"))) {
            case "NFC" -> Normalizer2.getNFCInstance();
            case "NFD" -> Normalizer2.getNFDInstance();
            case "NFKC" -> Normalizer2.getNFKCInstance();
            case "NFKD" -> Normalizer2.getNFKDInstance();
            default -> throw Errors.invalidParameter("invalid normalization form: " + a.text(1));
        };
    }
}
