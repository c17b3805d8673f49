# Python refused to block the decimal string of a negative or large id

- **Found by:** a tester of the clients.
- **Symptom:** `block_ids(["-5"])` raised `ValueError` on an integer version, although HTTP answers give ids in this form.
- **Cause:** The check for a wrong id type took every string but a number below 2^63 for a string id.
- **Fix:** Any 64-bit integer in decimal passes it.
- **Test:** `test_decimal_string_blocks_an_integer_id`.
