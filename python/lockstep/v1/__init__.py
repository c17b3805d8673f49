"""The messages of the public gRPC API, generated from proto/lockstep/v1."""
