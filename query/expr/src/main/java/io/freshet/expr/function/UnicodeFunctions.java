package io.freshet.expr.function;

import com.ibm.icu.text.Normalizer2;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Errors;
import java.util.List;

/** Unicode's normal forms. */
final class UnicodeFunctions {
    /** Marks on one letter are sorted by insertion, in one call that nothing can break off. This many pairs take under a second. */
    private static final long MAX_PAIRS_OF_MARKS = 1L << 27;

    private UnicodeFunctions() {}

    static void define(Library library) {
        List<String> optionalForm = List.of("", ", text");
        library.strict(
                "normalize(text#) text",
                optionalForm,
                a -> Datum.of(checkedForm(a).normalize(a.text(0))));
        library.strict(
                "is_normalized(text#) bool",
                optionalForm,
                a -> Datum.of(checkedForm(a).isNormalized(a.text(0))));
    }

    private static Normalizer2 checkedForm(Arguments a) {
        Normalizer2 form = form(a);
        long run = 0;
        long pairs = 0;
        for (int c : a.text(0).codePoints().toArray()) {
            run = form.hasBoundaryBefore(c) ? 0 : run + 1;
            pairs += run;
        }
        if (pairs > MAX_PAIRS_OF_MARKS) {
            throw Errors.limitExceeded("this text has too many combining marks in a row to be normalized");
        }
        a.effort().add(pairs);
        return form;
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
