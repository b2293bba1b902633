-- to_number and to_char must give what PostgreSQL gives, also where its template passes over a digit or ends early.

SELECT to_number('1,234.56', 'FM9,999.99')::text, to_number('6,072', 'FM9,999')::text, to_number('1 050-', '9999 999MI')::text, to_number('1,234.56', '9,999.99')::text;
SELECT to_char(12.0, '990D "kg"'), to_char(-3, '9.MI'), to_char(-3, '9.S');
SELECT to_char(61321::float4, '9.000S'), to_char(-2034::float4, '99 9909.000S'), to_char(-1.5, 'FM9.999S');
SELECT to_char(1, 'S9S');
