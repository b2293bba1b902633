package io.freshet.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that stands on disk and on the wire for a case of a sealed interface, or for a constant of an enum. It never
 * changes, and no other case of the type ever gets it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
    int value();

    /**
     * Format 2 had a hash of the case's name in place of the number, so one that is stored and has been renamed gives
     * its old name here: a record's simple name, or {@code Enum.CONSTANT}.
     */
    String formerly() default "";
}
