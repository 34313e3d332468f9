package main

func getAnyKey[M ~map[K]V, K ~string, V any](m M) (key K) {
	for key = range m {
		break
	}
	return key
}
