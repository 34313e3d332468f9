package node

import "github.com/gendry-freight/reprise/internal/server"

func addConsoleRoutes(*server.Routes) {}
