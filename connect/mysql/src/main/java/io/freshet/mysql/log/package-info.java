/** The binary log, as whole transactions of edits at positions of Freshet's own. One thread decodes, and hands over through an outbox. */
@NullMarked
package io.freshet.mysql.log;

import org.jspecify.annotations.NullMarked;
