package node

import "os"

func enlargePipe(*os.File) {}
