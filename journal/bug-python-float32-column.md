# Python stored some float32 columns as float64

**Found by** a tester of the clients: `Range("price", min=19.99)` omitted every item of that price if the column was a nullable
`Float32` of pandas 1.5. In a list of `np.float32`, an item was not within the range of its own value.

**Cause.** Only a NumPy array kept its float type, to which the nodes round a bound. Other containers were declared `float64`.

**Fix.** Both containers become arrays of their element type. So do sparse columns and Arrow's scalars,
which a tester of that fix found. pandas 1.5 itself widens a categorical column to float64.

**Cost.** Such a list now widens exactly, as an array does, in an upsert whose base stores `float64`; it was read as its
shortest decimal. The changelog has the step.

**Test.** `test_float32_attribute_keeps_its_type_in_any_container` in `tests/test_python_build.py`. The tester's script
used pandas itself.
